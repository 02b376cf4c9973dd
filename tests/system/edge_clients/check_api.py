"""Usage: check_api.py tls|websocket COMMAND...

Checks a client whose callbacks throw, block or use the session, and the edge cases of close() and streams.
"""

import asyncio
import sys

from check_policies import answer_close
from edge_messages import FLAG_FINAL, Code, MessageType, encode_close, encode_message
from protocol_cases import ORDERS, exchange_ping, receive_orders
from trial import Case, Trial, run_cases

DECLINED_OUTPUT = b"open reconnecting closed incomplete"
RESUMED_OUTPUT = b"open reconnecting open closed incomplete"
CONNECTED_OUTPUT = b"open closed incomplete"


async def test_session_resumes_despite_the_exception(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    connection = await trial.accept_session(170)
    await connection.read_until(lambda: connection.input_offset == 300)
    await connection.send_bytes(encode_close(Code.UNAUTHORIZED, FLAG_FINAL, 300))
    await trial.expect_failure(300, 300, RESUMED_OUTPUT)


async def test_close_in_the_listener_saves_all_bytes(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    connection = await trial.accept_session(170)
    await connection.read_until(lambda: connection.input_offset == 300)
    await connection.send_ack(300)
    await answer_close(connection, Code.SHUTTING_DOWN, 300)
    await trial.expect_failure(300, 300, RESUMED_OUTPUT)


async def test_exception_of_the_handler_declines(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    await answer_close(await trial.accept_session(170), Code.TIMEOUT, 170)
    await trial.expect_failure(170, 170, DECLINED_OUTPUT)


async def test_abort_in_the_handler_logs_off(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    await answer_close(await trial.accept_session(170), Code.SHUTTING_DOWN, 170)
    await trial.expect_failure(170, 170, DECLINED_OUTPUT)


async def test_unsent_finish_is_no_completion(trial: Trial) -> None:
    connection = await receive_orders(trial)
    await connection.send_bytes(encode_message(MessageType.FINISH))
    await exchange_ping(connection)
    connection.reset_connection()
    await answer_close(await trial.accept_session(300), Code.TIMEOUT, 300)
    await trial.expect_failure(300, 300, DECLINED_OUTPUT)


async def test_interrupted_close_logs_off(trial: Trial) -> None:
    await trial.start_client(ORDERS)
    await answer_close(await trial.accept_session(), Code.SHUTTING_DOWN, 0)
    await trial.expect_failure(0, 0, CONNECTED_OUTPUT)


async def test_close_waits_for_queued_writes(trial: Trial) -> None:
    connection = await receive_orders(trial)
    await connection.send_ack(300)
    await answer_close(connection, Code.SHUTTING_DOWN, 300)
    await trial.expect_failure(300, 300, CONNECTED_OUTPUT)


async def test_cancelled_readable_acknowledges_input(trial: Trial) -> None:
    connection = await receive_orders(trial)
    await connection.send_data(b"fill")
    await connection.read_until(lambda: connection.acknowledged_offset == 4)
    await connection.send_bytes(encode_close(Code.UNAUTHORIZED, FLAG_FINAL, 300))
    await trial.expect_failure(300, 300, CONNECTED_OUTPUT)


COMMON_CASES: dict[str, Case] = {
    "throwing_token_source": test_session_resumes_despite_the_exception,
    "closing_listener": test_close_in_the_listener_saves_all_bytes,
    "throwing_handler": test_exception_of_the_handler_declines,
    "aborting_handler": test_abort_in_the_handler_logs_off,
    "finishing_handler": test_unsent_finish_is_no_completion,
}
JAVA_CASES: dict[str, Case] = {
    "throwing_listener": test_session_resumes_despite_the_exception,
    "interrupted_close": test_interrupted_close_logs_off,
}
TYPESCRIPT_CASES: dict[str, Case] = {
    "queued_write": test_close_waits_for_queued_writes,
    "cancelled_readable": test_cancelled_readable_acknowledges_input,
}


async def count_failures(is_websocket: bool, command: list[str]) -> int:
    cases = COMMON_CASES | (TYPESCRIPT_CASES if is_websocket else JAVA_CASES)
    runs = [run_cases([case], [*command, scenario], is_websocket) for scenario, case in cases.items()]
    return sum(await asyncio.gather(*runs))


if __name__ == "__main__":
    sys.exit(asyncio.run(count_failures(sys.argv[1] == "websocket", sys.argv[2:])))
