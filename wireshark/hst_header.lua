-- The header of a protected packet (docs/internals/wire-format.md, "Protected packets").
local gcm = require("hst_gcm")

local header = {
  FLAGS = { wide = 0x40, wide_acknowledgement = 0x20, acknowledgement = 0x10, segment = 0x08, frames = 0x04,
            late_acknowledgement = 0x02, fin = 0x01 },
}

local MIN_PACKET_SIZE = 6 + gcm.TAG_SIZE

function header.is_protected(datagram)
  return #datagram > 0 and datagram:byte(1) < 0x80
end

-- Returns nil if `bytes` is too short. Each entry of `fields` has an offset, a size and a truncated value.
function header.parse_packet(bytes)
  if #bytes < MIN_PACKET_SIZE then return nil end
  local packet = { fields = {}, flags = {}, header_size = 0 }
  for name, mask in pairs(header.FLAGS) do packet.flags[name] = bit.band(bytes:byte(1), mask) ~= 0 end
  local function add_field(name, size)
    packet.fields[name] = { offset = packet.header_size, size = size }
    packet.header_size = packet.header_size + size
  end
  add_field("flags", 1)
  add_field("destination", 3)
  add_field("number", packet.flags.wide and 4 or 2)
  if packet.flags.acknowledgement then
    add_field("ack", packet.flags.wide_acknowledgement and 4 or 2)
    add_field("run_end", packet.fields.ack.size)
    add_field("run_length", 1)
    add_field("ack_delay", 2)
  end
  if packet.flags.segment then add_field("offset", packet.fields.number.size) end
  if #bytes < packet.header_size + gcm.TAG_SIZE then return nil end

  for _, field in pairs(packet.fields) do
    field.value = Struct.unpack("<I" .. field.size, bytes, field.offset + 1)
  end
  packet.ciphertext = bytes:sub(packet.header_size + 1, -gcm.TAG_SIZE - 1)
  packet.tag = bytes:sub(-gcm.TAG_SIZE)
  return packet
end

-- With segmentation or receive offload, a capture shows consecutive packets as one datagram. All but the last
-- have the returned size. The second packet is found by its destination and the low bits of its number.
function header.find_packet_size(datagram)
  if #datagram < 2 * MIN_PACKET_SIZE then return #datagram end
  local next_number = (Struct.unpack("<I2", datagram, 5) + 1) % 0x10000
  local position = datagram:find(datagram:sub(2, 4) .. Struct.pack("<I2", next_number), MIN_PACKET_SIZE, true)
  return position and position - 2 or #datagram
end

return header
