-- Decodes the messages of hst_schema into nodes. A node has a field, an offset, a size, optionally a value,
-- and its children as array elements. The node of a message also has a summary.
local schema = require("hst_schema")

local messages = { fields = {} }

local WIRE_VERSION = 1
local FIRST_HANDOFF_EPOCH = 2
local FIXED_SIZES = { token = 8, mac = 16, ip = 16, secret = 32 }
local SUMMARIZED_ENCODINGS = { vote = true, query_kind = true, store_message = true }
local MALFORMED = {}  -- The error value for input that does not match the schema.

local function add_field(field)
  table.insert(messages.fields, field)
  return field
end

local function create_field(filter_name, label, encoding)
  if encoding == "" or schema.lists[encoding] then return ProtoField.uint64(filter_name, label) end
  if encoding == "id" then return ProtoField.uint64(filter_name, label, base.HEX) end
  if encoding == "boolean" then return ProtoField.bool(filter_name, label) end
  if encoding == "ip" then return ProtoField.ipv6(filter_name, label) end
  if encoding == "text" or encoding == "steps" then return ProtoField.string(filter_name, label) end
  local names = schema.enumerations[encoding]
  if names then return ProtoField.uint8(filter_name, label, base.DEC, names) end
  return ProtoField.bytes(filter_name, label)
end

local function compile_layout(prefix, definition)
  local name, members = definition:match("(%S+)(.*)")
  local filter_name = prefix .. name:lower()
  local layout = { name = name, field = add_field(ProtoField.none(filter_name, name)) }
  for label, encoding in members:gmatch("([%w_]+):?(%S*)") do
    local field = add_field(create_field(filter_name .. "." .. label, label, encoding))
    table.insert(layout, { field = field, encoding = encoding })
  end
  return layout
end

local function compile_layouts(prefix, definitions)
  local layouts = {}
  for type_byte, definition in pairs(definitions) do
    layouts[type_byte] = compile_layout(prefix, definition)
  end
  return layouts
end

local FRAMES = compile_layouts("hst.", schema.frames)
local CLEARTEXT_PACKETS = compile_layouts("hst.", schema.cleartext_packets)
local LISTS = {}
for encoding, definition in pairs(schema.lists) do LISTS[encoding] = compile_layout("hst.", definition) end
local PEER_HEADER = compile_layout("hst.peer.", schema.peer_header)
local PEER_MESSAGES = compile_layouts("hst.peer.", schema.peer_messages)

local function require_valid(condition)
  return condition or error(MALFORMED)
end

local function read_bytes(reader, size)
  require_valid(reader.offset + size <= #reader.bytes)
  reader.offset = reader.offset + size
  return reader.bytes:sub(reader.offset - size + 1, reader.offset)
end

local function read_byte(reader)
  return read_bytes(reader, 1):byte()
end

local function read_varint(reader)
  local value = UInt64.new(0)
  for shift = 0, 63, 7 do
    local byte = read_byte(reader)
    value = value:bor(UInt64.new(byte % 0x80):lshift(shift))
    if byte < 0x80 then return value end
  end
  error(MALFORMED)
end

local function read_steps(reader)
  local steps = {}
  for index = 1, read_varint(reader):tonumber() do
    steps[index] = ("gap %s, length %s"):format(read_varint(reader), read_varint(reader))
  end
  return table.concat(steps, "; ")
end

local read_message, read_peer_message

local function read_member(reader, member)
  local node, encoding = { field = member.field, offset = reader.offset }, member.encoding
  if FIXED_SIZES[encoding] then
    read_bytes(reader, FIXED_SIZES[encoding])
  elseif encoding == "bytes" or encoding == "text" then
    local size = read_varint(reader):tonumber()
    node.offset = reader.offset
    read_bytes(reader, size)
  elseif encoding == "peer_message" then
    local size = read_varint(reader):tonumber()
    node = read_peer_message(reader)
    require_valid(node.size == size)
  elseif encoding == "optional_secret" then
    local size = read_byte(reader) * FIXED_SIZES.secret
    node.offset = reader.offset
    read_bytes(reader, size)
  elseif LISTS[encoding] then
    node.value = read_varint(reader)
    for index = 1, node.value:tonumber() do
      node[index] = read_message(reader, LISTS[encoding], reader.offset)
    end
  elseif encoding == "store_message" then
    node.value = read_bytes(reader, read_varint(reader):tonumber()):byte() or 0
  elseif encoding == "steps" then
    node.value = read_steps(reader)
  elseif encoding == "boolean" or schema.enumerations[encoding] then
    node.value = read_byte(reader)
  else
    node.value = read_varint(reader)
  end
  node.size = reader.offset - node.offset
  node.summary = SUMMARIZED_ENCODINGS[encoding] and schema.enumerations[encoding][node.value]
  return node
end

function read_message(reader, layout, start_offset)
  local node = { field = require_valid(layout).field, offset = start_offset, summary = layout.name }
  for index, member in ipairs(layout) do
    node[index] = read_member(reader, member)
    if node[index].summary then node.summary = ("%s(%s)"):format(layout.name, node[index].summary) end
  end
  node.size = reader.offset - start_offset
  return node
end

function read_peer_message(reader)
  local start_offset = reader.offset
  local size = Struct.unpack("<I4", read_bytes(reader, 4))
  local attempt = read_message(reader, PEER_HEADER, reader.offset)
  local node = read_message(reader, PEER_MESSAGES[read_byte(reader)], start_offset)
  require_valid(node.size == 4 + size)
  -- A STORE message belongs to no attempt.
  local epoch = attempt[2].value:tonumber()
  require_valid(epoch >= FIRST_HANDOFF_EPOCH or (epoch == 0 and node.summary:find("^STORE")))
  table.insert(node, 1, attempt)
  return node
end

local function read_frames(reader)
  local frames = {}
  while true do
    local type_byte = read_byte(reader)
    if type_byte == 0 then return frames end
    table.insert(frames, read_message(reader, FRAMES[type_byte], reader.offset - 1))
  end
end

local function read_cleartext_packet(reader)
  local layout = CLEARTEXT_PACKETS[read_byte(reader)]
  require_valid(read_byte(reader) == WIRE_VERSION)
  return read_message(reader, layout, 0)
end

local function create_decoder(read_value)
  return function(bytes, offset)
    local reader = { bytes = bytes, offset = offset }
    local is_valid, result = pcall(read_value, reader)
    if is_valid then return result, reader.offset end
    if result ~= MALFORMED then error(result, 0) end
  end
end

-- Each decodes `bytes` from `offset`. It returns the result and the end offset, or nil for malformed input.
messages.decode_frames = create_decoder(read_frames)
messages.decode_peer_message = create_decoder(read_peer_message)
messages.decode_cleartext_packet = create_decoder(read_cleartext_packet)

return messages
