-- Finds the key of a protected packet and the full values of its truncated fields.
local gcm = require("hst_gcm")
local KeyLog = require("hst_key_log")

local Decryptor = {}
Decryptor.__index = Decryptor

-- The truncated fields of the associated data, in its order.
local AUTHENTICATED_FIELDS = { "ack", "run_end", "offset" }
local PACKETS_PER_KEY = 2 ^ 23
-- The limits up to which a capture may start within a connection.
local MAX_RECOVERED_BIT_COUNT = 44
local MAX_RECOVERED_PACKET_NUMBER = 2 ^ 25 - 1

function Decryptor.new(key_log_path)
  return setmetatable({ key_log = KeyLog.new(key_log_path), flows = {} }, Decryptor)
end

local function get_value(field)
  return field and field.value or 0
end

local function expand_field(field, base_value)
  if not field then return 0 end
  local modulus = 256 ^ field.size
  local value = base_value + (field.value - base_value + modulus / 2) % modulus - modulus / 2
  return value < 0 and field.value or value
end

local function encode_associated_data(fields, sender)
  return (Struct.pack("<BI3BI2xEEE", fields.flags.value, fields.destination.value,
                      get_value(fields.run_length), get_value(fields.ack_delay),
                      UInt64.new(expand_field(fields.ack, sender.peer.stream.offset)),
                      UInt64.new(expand_field(fields.run_end, sender.run_end)),
                      UInt64.new(expand_field(fields.offset, sender.stream.offset))))
end

-- Returns a function of a packet number, which returns the opened packet or nil. It is valid for the
-- numbers that have the same key as `first_number`.
local function create_opener(packet, sender, first_number, unknown_bits)
  local key, iv = KeyLog.derive_packet_key(sender, math.floor(first_number / PACKETS_PER_KEY))
  local verify = gcm.create_verifier(key, encode_associated_data(packet.fields, sender), packet.ciphertext,
                                     packet.tag, unknown_bits)
  return function(number)
    local nonce = iv:sub(1, 4) .. UInt64.decode(iv:sub(5), false):bxor(UInt64.new(number)):encode(false)
    local associated_data = verify(nonce)
    if not associated_data then return nil end
    local values = { number = number }
    for index, name in ipairs(AUTHENTICATED_FIELDS) do
      values[name] = packet.fields[name] and Struct.unpack("<E", associated_data, 8 * index + 1):tonumber()
    end
    return { sender = sender, values = values, plaintext = gcm.decrypt(key, nonce, packet.ciphertext) }
  end
end

-- Expands the truncated fields from the sender's preceding packets, as the receiver does.
local function open_by_expansion(packet, senders)
  for _, sender in ipairs(senders) do
    local number = expand_field(packet.fields.number, sender.number)
    local opened = create_opener(packet, sender, number, {})(number)
    if opened then return opened end
  end
end

-- For a packet whose predecessors are not in the capture: tries each packet number, and solves for the rest.
local function open_by_search(packet, senders)
  local unknown_bits = {}
  for index, name in ipairs(AUTHENTICATED_FIELDS) do
    local known_bit_count = packet.fields[name] and 8 * packet.fields[name].size or MAX_RECOVERED_BIT_COUNT
    for bit_index = known_bit_count, MAX_RECOVERED_BIT_COUNT - 1 do
      table.insert(unknown_bits, 64 * index + bit_index)
    end
  end
  local openers, step = {}, 256 ^ packet.fields.number.size
  local first_number = packet.fields.number.value
  for number = first_number, math.max(first_number, MAX_RECOVERED_PACKET_NUMBER), step do
    if number % PACKETS_PER_KEY < step then openers = {} end
    for index, sender in ipairs(senders) do
      openers[index] = openers[index] or create_opener(packet, sender, number, unknown_bits)
      local opened = openers[index](number)
      if opened then return opened end
    end
  end
end

local function record_values(sender, values)
  sender.number = values.number
  sender.run_end = values.run_end or sender.run_end
  sender.stream.offset = values.offset or sender.stream.offset
  sender.peer.stream.offset = math.max(sender.peer.stream.offset, values.ack or 0)
end

-- Returns the packet's sender, the full values of its fields and its plaintext, or nil if no key fits.
-- `addresses` identifies the source and the destination. Packets must be passed in the order of the capture.
function Decryptor:open_packet(packet, addresses)
  local destination = packet.fields.destination.value
  local flow_name = addresses .. "/" .. destination
  local flow = self.flows[flow_name] or { failure_count = 0 }
  local opened = open_by_expansion(packet, { flow.sender })
  if not opened then
    local senders = self.key_log:find_senders(destination)
    if #senders == 0 then return nil end
    -- The search is slow, so a flow without a key repeats it with exponential backoff.
    local is_search_due = bit.band(flow.failure_count, flow.failure_count - 1) == 0
    opened = open_by_expansion(packet, senders) or is_search_due and open_by_search(packet, senders) or nil
  end
  self.flows[flow_name] = flow
  flow.failure_count = opened and 0 or flow.failure_count + 1
  if not opened then return nil end
  flow.sender = opened.sender
  record_values(opened.sender, opened.values)
  return opened
end

return Decryptor
