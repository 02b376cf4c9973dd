-- The Wireshark dissector for HST. See docs/operations/wireshark.md.
local Decryptor = require("hst_decryptor")
local header = require("hst_header")
local hmac = require("openssl.hmac")
local messages = require("hst_messages")

local ACK_DELAY_UNIT_US = 8
local MAC_SIZE = 16
local PUBLIC_MAC_KEY = ("\0"):rep(32)
local NUMERIC_FIELDS = { "number", "ack", "run_end", "run_length", "ack_delay", "offset" }
local SUMMARIZED_FIELDS = { number = true, ack = true, offset = true }

local protocol = Proto("hst", "Handoff Stream Transport")
protocol.prefs.key_log_file = Pref.string("Key log file", "", "The file of `hst node --key-log-file`")

local fields = {
  flags = ProtoField.uint8("hst.flags", "Flags", base.HEX),
  route = ProtoField.uint24("hst.route", "Route", base.DEC, nil, 0xfffffc),
  epoch_tag = ProtoField.uint24("hst.epoch_tag", "Epoch modulo 4", base.DEC, nil, 0x3),
  number = ProtoField.uint64("hst.number", "Packet number"),
  ack = ProtoField.uint64("hst.ack", "ACK (saved offset)"),
  run_end = ProtoField.uint64("hst.run_end", "End of the SACKed run"),
  run_length = ProtoField.uint64("hst.run_length", "Length of the SACKed run"),
  ack_delay = ProtoField.uint64("hst.ack_delay_us", "Acknowledgement delay (us)"),
  offset = ProtoField.uint64("hst.offset", "Stream offset"),
  connection_id = ProtoField.uint64("hst.connection_id", "Connection ID", base.HEX),
  epoch = ProtoField.uint64("hst.epoch", "Epoch"),
  sender = ProtoField.string("hst.sender", "Sender"),
  ciphertext = ProtoField.bytes("hst.ciphertext", "Ciphertext and tag"),
  data = ProtoField.bytes("hst.data", "Stream data"),
  padding = ProtoField.bytes("hst.padding", "Padding"),
}
local flag_fields = {}
for name, mask in pairs(header.FLAGS) do
  flag_fields[mask] = ProtoField.bool("hst.flags." .. name, name, 8, nil, mask)
end
local all_fields = {}
for _, group in ipairs({ fields, flag_fields, messages.fields }) do
  for _, field in pairs(group) do table.insert(all_fields, field) end
end
protocol.fields = all_fields

local malformed = ProtoExpert.new("hst.malformed", "Malformed or truncated packet", expert.group.MALFORMED,
                                  expert.severity.ERROR)
local undecrypted = ProtoExpert.new("hst.undecrypted", "No key in the key log authenticates this packet",
                                    expert.group.UNDECODED, expert.severity.NOTE)
protocol.experts = { malformed, undecrypted }

local decryptor
local opened_packets  -- By frame number and offset, because Wireshark revisits frames in any order.
local known_endpoints

function protocol.init()
  local path = protocol.prefs.key_log_file
  decryptor, opened_packets, known_endpoints = Decryptor.new(path), {}, {}
  if path == "" then return end
  local file, problem = io.open(path)
  if file then file:close() else report_failure("cannot read hst.key_log_file: " .. problem) end
end

local function get_endpoints(pinfo)
  return ("%s:%d"):format(pinfo.src, pinfo.src_port), ("%s:%d"):format(pinfo.dst, pinfo.dst_port)
end

local function open_packet(packet, pinfo, datagram_offset)
  local index = pinfo.number * 0x10000 + datagram_offset
  if opened_packets[index] == nil then
    opened_packets[index] = decryptor:open_packet(packet, ("%s>%s"):format(get_endpoints(pinfo))) or false
  end
  return opened_packets[index]
end

local function add_node(tree, tvb, node)
  -- Wireshark rejects an empty range at the end of a buffer.
  local range = tvb(node.size > 0 and node.offset or 0, node.size)
  local item = node.value and tree:add(node.field, range, node.value) or tree:add(node.field, range)
  for _, child in ipairs(node) do add_node(item, tvb, child) end
  return node.summary
end

local function report_malformed(tree)
  tree:add_proto_expert_info(malformed)
  return "[malformed]"
end

local function add_header(tree, tvb, packet, opened, summary)
  local flags = tree:add(fields.flags, tvb(0, 1))
  for bit_index = 6, 0, -1 do flags:add(flag_fields[bit.lshift(1, bit_index)], tvb(0, 1)) end
  tree:add_le(fields.route, tvb(1, 3))
  tree:add_le(fields.epoch_tag, tvb(1, 3))
  for _, name in ipairs(NUMERIC_FIELDS) do
    local field = packet.fields[name]
    if field then
      local value = UInt64.new(opened and opened.values[name] or field.value)
      if name == "ack_delay" then value = value * ACK_DELAY_UNIT_US end
      tree:add(fields[name], tvb(field.offset, field.size), value)
      if SUMMARIZED_FIELDS[name] then table.insert(summary, ("%s=%s"):format(name, value)) end
    end
  end
  if packet.flags.fin then table.insert(summary, "FIN") end
end

local function add_sender(tree, sender, summary)
  tree:add(fields.connection_id, UInt64.fromhex(sender.connection_id)):set_generated()
  tree:add(fields.epoch, UInt64.new(sender.epoch)):set_generated()
  tree:add(fields.sender, sender.side):set_generated()
  table.insert(summary, ("%s epoch=%d"):format(sender.side, sender.epoch))
end

local function add_plaintext(tree, packet, plaintext, summary)
  if plaintext == "" then return end
  local tvb = ByteArray.new(plaintext, true):tvb("Decrypted HST")
  local frames, offset = {}, 0
  if packet.flags.frames then frames, offset = messages.decode_frames(plaintext, 0) end
  if not frames then return table.insert(summary, report_malformed(tree)) end
  for _, frame in ipairs(frames) do table.insert(summary, add_node(tree, tvb, frame)) end
  if offset == #plaintext then return end
  if not packet.flags.segment then return tree:add(fields.padding, tvb(offset)) end

  tree:add(fields.data, tvb(offset))
  table.insert(summary, ("length=%d"):format(#plaintext - offset))
  -- The key log does not mark peer links, so their messages are recognized by their exact layout.
  local message, end_offset = messages.decode_peer_message(plaintext, offset)
  while message do
    table.insert(summary, add_node(tree, tvb, message))
    message, end_offset = messages.decode_peer_message(plaintext, end_offset)
  end
end

local function dissect_protected_packet(tvb, pinfo, tree, datagram_offset)
  local packet = header.parse_packet(tvb:raw())
  if not packet then return report_malformed(tree) end
  local opened = open_packet(packet, pinfo, datagram_offset)
  local summary = {}
  if opened then add_sender(tree, opened.sender, summary) end
  add_header(tree, tvb, packet, opened, summary)
  if opened then
    add_plaintext(tree, packet, opened.plaintext, summary)
  else
    tree:add(fields.ciphertext, tvb(packet.header_size)):add_proto_expert_info(undecrypted)
    table.insert(summary, "[encrypted]")
  end
  return table.concat(summary, " ")
end

local function dissect_cleartext_packet(tvb, tree)
  local node, size = messages.decode_cleartext_packet(tvb:raw(), 0)
  if not node then return report_malformed(tree) end
  add_node(tree, tvb, node)
  if size < tvb:len() then tree:add(fields.padding, tvb(size)) end
  return node.summary
end

local function dissect_datagram(tvb, pinfo, root)
  local datagram = tvb:raw()
  local summaries = {}
  if header.is_protected(datagram) then
    local packet_size = header.find_packet_size(datagram)
    for offset = 0, #datagram - 1, packet_size do
      local range = tvb(offset, math.min(packet_size, #datagram - offset))
      table.insert(summaries, dissect_protected_packet(range:tvb(), pinfo, root:add(protocol, range), offset))
    end
  else
    table.insert(summaries, dissect_cleartext_packet(tvb, root:add(protocol, tvb())))
  end
  pinfo.cols.protocol = "HST"
  pinfo.cols.info = table.concat(summaries, "; ")
end

-- Whether the datagram has a valid public MAC, or a key in the key log authenticates it.
local function is_authentic(datagram, pinfo)
  if header.is_protected(datagram) then
    local packet = header.parse_packet(datagram:sub(1, header.find_packet_size(datagram)))
    return packet and open_packet(packet, pinfo, 0)
  end
  local _, size = messages.decode_cleartext_packet(datagram, 0)
  if not size then return false end
  local mac = hmac.new(PUBLIC_MAC_KEY, "sha256"):final(datagram:sub(1, size - MAC_SIZE))
  return mac:sub(1, MAC_SIZE) == datagram:sub(size - MAC_SIZE + 1, size)
end

local function dissect_if_recognized(tvb, pinfo, root)
  local source, destination = get_endpoints(pinfo)
  if not (known_endpoints[source] or known_endpoints[destination] or is_authentic(tvb:raw(), pinfo)) then
    return false
  end
  known_endpoints[source], known_endpoints[destination] = true, true
  pinfo.conversation = protocol
  dissect_datagram(tvb, pinfo, root)
  return true
end

protocol.dissector = dissect_datagram
protocol:register_heuristic("udp", dissect_if_recognized)
DissectorTable.get("udp.port"):add_for_decode_as(protocol)
