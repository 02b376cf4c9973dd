-- The frames, peer messages and cleartext packets by their type byte
-- (docs/internals/wire-format.md).
-- Each has a name and its fields as NAME:ENCODING. The default encoding is an integer.
local TICKET = " incarnation:id status_key:secret store_position"
local QUESTION = " client_route challenge:token fence:boolean connection_id:id epoch incarnation:id"
  .. " first_store_position last_store_position"
local GROUP = " group_version members:members"
local REASON = " code retry_delay_us reason:text"

return {
  enumerations = {
    vote = { [0] = "commit vote", "abort vote", "committed", "aborted" },
    direction = { [0] = "from the client", "to the client" },
    result = { [0] = "unknown", "pending", "nothing", "delivered" },
    query_kind = { [0] = "probe", "fence if silent", "fence" },
    takeover_result = { [0] = "pending", "unknown", "superseded", "continued", "ended", "taken over" },
    end_kind = { [0] = "finish", "close", "abort" },
    store_message = { [0] = "OverloadReport",
                      "Heartbeat", "Fragment", "RepairMessage", "SuccessorQuery", "SuccessorReply", "Append",
                      "Acknowledgement", "GapReport", "Rejection", "Poll", "PollReply", "VoteRequest", "Vote",
                      "Proposal", "Redirect", "SealQuery", "SealReply" },
  },
  frames = {
    "PING",
    "WINDOW limit",
    "SACK steps:steps",
    "RANGE_QUERY",
    "RANGE_REPORT contiguous_offset steps:steps",
    "MTU_PROBE datagram_size",
    "MTU_ACK datagram_size",
    "PATH_CHALLENGE token:token",
    "PATH_RESPONSE token:token",
    "WELCOME" .. TICKET,
    "STORE_POSITION position",
    "CLOSE saved_offset deliberate:boolean requests_reply:boolean reason:text",
    "PREPARE epoch target_ip:ip target_port target_route" .. TICKET,
    "PROBE timestamp_us source_lost:boolean",
    "PROBE_ACK timestamp_us",
    "READY epoch path_token:token target_rtt_us",
    "VOTE epoch vote:vote cutover_offset requests_reply:boolean",
    "DATAGRAM message:peer_message",
    "REASON code retry_delay_us",
    "LOG_GROUP epoch" .. GROUP,
    "STALL duration_us",
    "RESUME epoch incarnation:id secret:secret final_offset outage_duration_us",
    "QUEUE_DELAY delay_us",
    "REPAIR window_size symbols:bytes",
    "LOSS_RATE loss_rate",
    "TRAIN_LOSS first_lost_count last_lost_count",
    "CONGESTED",
    "RESUME_KEYS group_version keys:resume_keys",
  },
  -- Encodings that are a count, and then that many of these elements.
  lists = {
    members = "MEMBER name:text ip:ip port",
    resume_keys = "KEY member_index issuer_id:token secret:secret",
  },
  -- Precedes the type byte of each peer message.
  peer_header = "ATTEMPT connection_id:id epoch",
  peer_messages = {
    "OFFER secret:secret client_route client_rtt_us buffered_size client_capabilities"
      .. " resume_secret_hash:optional_secret application_protocol:text state_version max_commit_lag_us",
    "ACCEPT target_route" .. TICKET .. GROUP .. " queue_delay_us",
    "REFUSE" .. REASON,
    "CHUNK direction:direction base_offset offset fin:boolean data:bytes forwarded:boolean",
    "STATE delivered_offset received_offset receive_limit fin_received:boolean saved_offset sent_offset"
      .. " written_offset send_limit fin_written:boolean rtt_us congestion_window loss_rate lost_count"
      .. " total_count path_token:token source_incarnation:id source_position application_state:bytes"
      .. " provisional:boolean",
    "VOTE vote:vote",
    "FORGOTTEN",
    "END_REQUEST kind:end_kind" .. REASON,
    "STORE message:store_message",
    "STATE_COMMITTED",
    "BACKGROUND last:boolean data:bytes",
    "RESUME_SECRET issuer_id:token secret:secret",
  },
  cleartext_packets = {
    [0x80] = "HANDSHAKE client_route token:token from_client:boolean peer_link:boolean server_route"
      .. " cookie:mac timestamp_us echoed_timestamp_us received_size offset data:bytes mac:mac",
    [0x81] = "RETRY client_route token:token cookie:mac mac:mac",
    [0x82] = "STATUS_QUERY" .. QUESTION .. " mac:mac",
    [0x83] = "STATUS_REPLY" .. QUESTION .. " result:result end_offset mac:mac",
    [0x84] = "GROUP_QUERY" .. QUESTION .. " kind:query_kind failover_timeout_us group_version member_index"
      .. " mac:mac",
    [0x85] = "GROUP_REPLY" .. QUESTION .. " group_version member_index result:result end_offset" .. GROUP
      .. " mac:mac",
    [0x86] = "BUSY client_route token:token retry_delay_us mac:mac",
    [0x87] = "TAKEOVER_QUERY" .. QUESTION .. " ticket_epoch mac:mac",
    [0x88] = "TAKEOVER_REPLY" .. QUESTION .. " takeover_result:takeover_result owner_active:boolean"
      .. " successor_epoch successor_incarnation:id successor_position masked_status_key:secret" .. GROUP
      .. " mac:mac",
    [0x89] = "CLOSE_QUERY" .. QUESTION .. " code group_version member_index mac:mac",
  },
}
