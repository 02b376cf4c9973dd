"""What every client must do. Each case scripts the edge, and the client's program copies bytes."""

import asyncio
import random
import socket
import time

from edge_messages import FLAG_FINAL, MAX_BODY_SIZE, Code, MessageType
from edge_messages import encode_accept, encode_ack, encode_close, encode_data, encode_go_away, encode_message
from mock_connection import MockConnection, require_condition, require_equal
from trial import HOST, Case, Trial

CASES: list[Case] = []
ORDERS = random.Random(1).randbytes(300)


def register_case(case: Case) -> Case:
    CASES.append(case)
    return case


async def receive_orders(trial: Trial, resume_token: bytes = b"token-0") -> MockConnection:
    """Returns a connection on which the client has sent ORDERS, and seen the ACK of the first 100 bytes."""
    await trial.start_client(ORDERS)
    connection = await trial.accept_session(resume_token=resume_token)
    await connection.read_until(lambda: connection.input_offset == len(ORDERS))
    await connection.send_ack(100)
    await exchange_ping(connection)
    return connection


async def exchange_ping(connection: MockConnection) -> None:
    await connection.send_bytes(encode_message(MessageType.PING))
    await connection.read_body(MessageType.ACK)


async def complete_orders(trial: Trial, connection: MockConnection, first_offset: int = 0) -> None:
    trial.close_input()
    await connection.complete_session()
    require_equal("the data", connection.data, ORDERS[first_offset:])
    await trial.expect_completion()


@register_case
async def test_new_logon_waits_for_accept(trial: Trial) -> None:
    await trial.start_client(ORDERS)
    connection, logon = await trial.receive_logon()
    require_equal("the resume", (logon.saved_offset, logon.received_offset, logon.resume_token), (0, 0, b""))
    await connection.read_for(0.5)
    await connection.accept_logon(logon)
    await complete_orders(trial, connection)


@register_case
async def test_message_boundaries_and_unknown_types_are_ignored(trial: Trial) -> None:
    await trial.start_client()
    connection = await trial.accept_session()
    messages = encode_data(b"first") + encode_message(999, b"future") + encode_data(b"second")
    connection.sent_offset = 22
    for index in range(len(messages)):
        await connection.send_bytes(messages[index : index + 1])
        await asyncio.sleep(0.002)
    await connection.send_bytes(messages)
    trial.close_input()
    await connection.complete_session()
    await trial.expect_completion(b"firstsecond" * 2)


@register_case
async def test_send_window_limits_data(trial: Trial) -> None:
    data = random.Random(2).randbytes(200_000)
    await trial.start_client(data)
    trial.close_input()
    connection, logon = await trial.receive_logon()
    await connection.accept_logon(logon, send_window=20_000)
    await connection.read_until(lambda: connection.input_offset > 0)
    await connection.read_for(0.5)
    await connection.complete_session()
    require_equal("the data", connection.data, data)
    await trial.expect_completion()


@register_case
async def test_read_bytes_are_acknowledged_without_a_request(trial: Trial) -> None:
    await trial.start_client()
    connection = await trial.accept_session()
    await connection.send_data(b"fill")
    await connection.read_until(lambda: connection.acknowledged_offset == 4)
    require_equal("the output", await trial.read_output(4), b"fill")


@register_case
async def test_resume_sends_from_the_final_offset_with_the_latest_token(trial: Trial) -> None:
    connection = await receive_orders(trial)
    await connection.send_bytes(encode_message(MessageType.TOKEN, b"token-1"))
    await exchange_ping(connection)
    connection.reset_connection()
    connection, logon = await trial.receive_logon()
    require_equal("the resume", (logon.saved_offset, logon.resume_token), (100, b"token-1"))
    await connection.accept_logon(logon, 170)
    await complete_orders(trial, connection, 170)


@register_case
async def test_token_survives_a_lost_accept_and_is_replaced_by_the_next(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    (await trial.receive_logon())[0].reset_connection()
    connection, logon = await trial.receive_logon()
    require_equal("the resume token", logon.resume_token, b"token-0")
    await connection.accept_logon(logon, 200, b"token-1")
    await connection.read_body(MessageType.CONTINUE)
    connection.reset_connection()
    connection, logon = await trial.receive_logon()
    require_equal("the resume token", logon.resume_token, b"token-1")
    await connection.accept_logon(logon, 200)
    await complete_orders(trial, connection, 200)


@register_case
async def test_resume_repeats_finish(trial: Trial) -> None:
    connection = await receive_orders(trial)
    trial.close_input()
    await connection.read_body(MessageType.FINISH)
    connection.reset_connection()
    await complete_orders(trial, await trial.accept_session(len(ORDERS)), len(ORDERS))


@register_case
async def test_partial_message_of_a_failed_connection_is_discarded(trial: Trial) -> None:
    await trial.start_client()
    connection = await trial.accept_session()
    await connection.send_data(ORDERS[:100])
    await connection.send_bytes(encode_data(ORDERS[100:])[:50])
    await connection.read_until(lambda: connection.acknowledged_offset == 100)
    connection.reset_connection()
    connection = await trial.accept_session()
    await connection.read_body(MessageType.CONTINUE)
    await connection.send_data(ORDERS[connection.sent_offset :])
    trial.close_input()
    await connection.complete_session()
    await trial.expect_completion(ORDERS)


@register_case
async def test_stalled_reader_stops_acknowledging_and_resumes_exactly(trial: Trial) -> None:
    output = random.Random(3).randbytes(64 << 20)
    await trial.start_client()
    connection = await trial.accept_session()
    while connection.sent_offset < connection.acknowledged_offset + connection.receive_window:
        end_offset = connection.acknowledged_offset + connection.receive_window
        require_condition(end_offset <= len(output), "the client acknowledges 64 MiB that nobody has read")
        await connection.send_data(output[connection.sent_offset : end_offset])
        await connection.read_for(0.3)
    output = output[: connection.sent_offset]
    connection.reset_connection()
    connection = await trial.accept_session()
    await connection.read_body(MessageType.CONTINUE)
    reading = trial.start_reading_output(len(output))
    await connection.read_for(0.3)  # The client reads its buffer, which the edge has not repeated yet.
    await connection.send_data(output[connection.sent_offset :])
    trial.close_input()
    await connection.complete_session()
    require_equal("the output", await reading, output)
    await trial.expect_completion()


@register_case
async def test_go_away_delays_the_reconnect_and_ends_the_input(trial: Trial) -> None:
    connection = await receive_orders(trial)
    start_time = time.monotonic()
    await connection.send_bytes(encode_go_away(retry_delay_ms=1000) + encode_data(b"stale"))
    connection = await trial.accept_session(100)
    require_condition(time.monotonic() - start_time >= 0.99, "the client has not waited for retry_delay_ms")
    await complete_orders(trial, connection, 100)


@register_case
async def test_go_away_before_accept_leads_to_a_new_logon(trial: Trial) -> None:
    await trial.start_client(ORDERS)
    await (await trial.receive_logon())[0].send_bytes(encode_go_away())
    await complete_orders(trial, await trial.accept_session())


@register_case
async def test_silent_edge_is_probed_and_replaced(trial: Trial) -> None:
    connection = await receive_orders(trial)
    while (await connection.read_message(answers_ping=False))[0] != MessageType.PING:
        pass
    await complete_orders(trial, await trial.accept_session(100), 100)


@register_case
async def test_idle_connection_outlasts_the_timeout(trial: Trial) -> None:
    connection = await receive_orders(trial)
    for _ in range(3):
        await connection.read_body(MessageType.PING)
    await complete_orders(trial, connection)


@register_case
async def test_unreachable_edges_are_skipped(trial: Trial) -> None:
    await trial.start_edge()
    for _ in range(3):
        unconnectable_socket = trial.exit_stack.enter_context(socket.socket())
        unconnectable_socket.bind((HOST, 0))
        trial.addresses.append(f"{HOST}:{unconnectable_socket.getsockname()[1]}")
    (await receive_orders(trial)).reset_connection()
    await complete_orders(trial, await trial.accept_session(100), 100)


@register_case
async def test_refused_logon_is_not_repeated(trial: Trial) -> None:
    await trial.start_client(ORDERS)
    await (await trial.receive_logon())[0].send_bytes(encode_close(Code.UNAUTHORIZED, 0, 0))
    await trial.expect_failure(0, 0)


@register_case
async def test_final_offset_follows_the_bytes_that_had_arrived(trial: Trial) -> None:
    connection = await receive_orders(trial)
    await connection.send_bytes(encode_data(b"fill") + encode_close(Code.NOT_RESUMABLE, FLAG_FINAL, 170, 4))
    await trial.expect_failure(170, 170, b"fill")


@register_case
async def test_unknown_final_offset_leaves_bytes_in_doubt(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    await (await trial.receive_logon())[0].send_bytes(encode_close(Code.NOT_RESUMABLE, 0, 0))
    await trial.expect_failure(100, 300)


@register_case
async def test_session_without_a_resume_token_ends_with_its_connection(trial: Trial) -> None:
    (await receive_orders(trial, resume_token=b"")).reset_connection()
    await trial.expect_failure(100, 300)


@register_case
async def test_ack_of_unsent_bytes_ends_the_session(trial: Trial) -> None:
    await (await receive_orders(trial)).send_bytes(encode_ack(301))
    await trial.expect_failure(100, 300)


@register_case
async def test_final_offset_below_an_ack_ends_the_session(trial: Trial) -> None:
    (await receive_orders(trial)).reset_connection()
    await (await trial.receive_logon())[0].send_bytes(encode_accept(99))
    await trial.expect_failure(100, 300)


@register_case
async def test_untrusted_certificate_gets_no_logon(trial: Trial) -> None:
    await trial.start_edge(is_trusted=False)
    await expect_no_logon(trial)


@register_case
async def test_certificate_of_another_host_gets_no_logon(trial: Trial) -> None:
    await trial.start_edge(certificate_host="127.0.0.2")
    await expect_no_logon(trial)


async def expect_no_logon(trial: Trial) -> None:
    """A client may complete the handshake before it checks the certificate."""
    await trial.start_client(ORDERS)
    await trial.read_output()
    while not trial.connections.empty():
        [result] = await asyncio.gather(trial.connections.get_nowait().read_message(), return_exceptions=True)
        require_condition(isinstance(result, (EOFError, OSError)), f"the client has sent {result!r}")
    await trial.expect_failure(0, 0)


@register_case
async def test_echo_survives_random_failures(trial: Trial) -> None:
    """Each connection saves some of its input, acknowledges less, and echoes from the requested offset."""
    generator = random.Random(4)
    data = generator.randbytes(3_000_000)
    await trial.start_edge()
    await trial.start_edge()
    await trial.start_client(data)
    trial.close_input()
    reading = trial.start_reading_output(len(data))
    saved_offset = 0
    while True:
        connection, logon = await trial.receive_logon()
        require_condition(logon.received_offset <= saved_offset, "received_offset exceeds the sent bytes")
        first_offset = saved_offset
        await connection.accept_logon(logon, saved_offset)
        await connection.read_until(lambda: connection.input_offset > first_offset or connection.is_finished)
        if connection.is_finished:
            break
        target_offset = min(saved_offset + generator.randint(1, 100_000), len(data))
        await connection.read_until(lambda: connection.input_offset >= target_offset)
        require_equal("the data", connection.data, data[first_offset : connection.input_offset])
        saved_offset = target_offset
        await connection.send_ack(generator.randint(first_offset, saved_offset))
        end_offset = min(saved_offset, connection.sent_offset + connection.receive_window)
        await connection.send_data(data[connection.sent_offset : end_offset])
        if generator.random() < 0.5:
            await connection.send_bytes(encode_go_away())
        else:
            await asyncio.sleep(generator.random() * 0.005)
            connection.reset_connection()
    require_equal("the offset of FINISH", connection.input_offset, len(data))
    while connection.sent_offset < len(data):
        await connection.read_until(lambda: connection.acknowledged_offset == connection.sent_offset)
        await connection.send_data(data[connection.sent_offset :][:MAX_BODY_SIZE])
    await connection.complete_session()
    require_equal("the output", await reading, data)
    await trial.expect_completion()
