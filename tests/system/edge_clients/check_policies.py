"""Usage: check_policies.py tls|websocket COMMAND...

Checks what the protocol leaves to a client: when it resumes, how it closes and when it stops retrying.
"""

import asyncio
import sys

from edge_messages import FLAG_FINAL, Code, MessageType, encode_close, encode_go_away
from mock_connection import MockConnection, require_equal
from protocol_cases import receive_orders
from trial import Trial, run_cases


async def answer_close(connection: MockConnection, expected_code: Code, final_offset: int) -> None:
    body = await connection.read_body(MessageType.CLOSE)
    require_equal("the code of CLOSE", int.from_bytes(body[:2], "little"), expected_code)
    await connection.send_bytes(encode_close(expected_code, FLAG_FINAL, final_offset))


async def expect_declined_resume(trial: Trial) -> None:
    connection = await trial.accept_session(170)
    await answer_close(connection, Code.TIMEOUT, 170)
    require_equal("the data after the failure", connection.data, b"")
    trial.close_input()
    await trial.expect_failure(170, 170)


async def test_close_waits_until_all_bytes_are_saved(trial: Trial) -> None:
    connection = await receive_orders(trial)
    trial.close_input()
    while (message_type := (await connection.read_message())[0]) == MessageType.ACK:
        pass
    require_equal("the next message", message_type, MessageType.PING)
    await connection.send_ack(300)
    await answer_close(connection, Code.SHUTTING_DOWN, 300)
    await trial.expect_completion()


async def test_close_is_repeated_after_a_failure(trial: Trial) -> None:
    connection = await receive_orders(trial)
    await connection.send_ack(300)
    trial.close_input()
    await connection.read_body(MessageType.CLOSE)
    connection.reset_connection()
    await answer_close(await trial.accept_session(300), Code.SHUTTING_DOWN, 300)
    await trial.expect_completion()


async def test_unsaved_bytes_are_not_resent_by_default(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    await expect_declined_resume(trial)


async def test_session_without_unsaved_bytes_resumes_by_default(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    connection = await trial.accept_session(300)
    await connection.read_body(MessageType.CONTINUE)
    trial.close_input()
    await answer_close(connection, Code.SHUTTING_DOWN, 300)
    await trial.expect_completion()


async def test_bytes_older_than_the_age_limit_are_not_resent(trial: Trial) -> None:
    await (await receive_orders(trial)).send_bytes(encode_go_away(retry_delay_ms=600))
    await expect_declined_resume(trial)


async def test_retry_timeout_leaves_unsaved_bytes_in_doubt(trial: Trial) -> None:
    await (await receive_orders(trial)).send_bytes(encode_go_away(retry_delay_ms=100_000))
    trial.close_input()
    await trial.expect_failure(100, 300)


async def count_failures(is_websocket: bool, command: list[str]) -> int:
    default_cases = [
        test_close_waits_until_all_bytes_are_saved,
        test_close_is_repeated_after_a_failure,
        test_unsaved_bytes_are_not_resent_by_default,
        test_session_without_unsaved_bytes_resumes_by_default,
    ]
    limit_cases = [
        test_bytes_older_than_the_age_limit_are_not_resent,
        test_retry_timeout_leaves_unsaved_bytes_in_doubt,
    ]
    counts = await asyncio.gather(
        run_cases(default_cases, [*command, "60000", "default"], is_websocket),
        run_cases(limit_cases, [*command, "20000", "500"], is_websocket),
    )
    return sum(counts)


if __name__ == "__main__":
    sys.exit(asyncio.run(count_failures(sys.argv[1] == "websocket", sys.argv[2:])))
