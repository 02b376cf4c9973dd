-- The key log and the key schedule (docs/internals/wire-format.md, "Keys").
local hmac = require("openssl.hmac")

local KeyLog = {}
KeyLog.__index = KeyLog

local LINE_PATTERN = "HST_EPOCH_SECRET (%x+) (%d+) (%x+) (%x+) (" .. ("%x"):rep(64) .. ")"

-- `path` may name a file that does not exist yet, or still grows.
function KeyLog.new(path)
  return setmetatable({ path = path, read_size = 0, secrets = {}, streams = {}, senders = {} }, KeyLog)
end

-- A sender is one direction of one epoch. `number`, `run_end` and `stream.offset` are the last captured.
function KeyLog:add_sender(connection_id, epoch, side, route, secret)
  local stream_name = connection_id .. side
  self.streams[stream_name] = self.streams[stream_name] or { offset = 0 }
  local sender = { connection_id = connection_id, epoch = epoch, side = side, secret = secret, number = 0,
                   run_end = 0, stream = self.streams[stream_name] }
  local destination = route * 4 + epoch % 4
  self.senders[destination] = self.senders[destination] or {}
  table.insert(self.senders[destination], sender)
  return sender
end

function KeyLog:add_line(line)
  local connection_id, epoch, client_route, server_route, secret = line:match(LINE_PATTERN)
  if not secret or self.secrets[secret] then return end
  self.secrets[secret] = true
  local function add_side(side, route)
    return self:add_sender(connection_id, tonumber(epoch), side, tonumber(route, 16), Struct.fromhex(secret))
  end
  local client, server = add_side("client", server_route), add_side("server", client_route)
  client.peer, server.peer = server, client
end

function KeyLog:read_new_lines()
  local file = io.open(self.path, "rb")
  if not file then return end
  file:seek("set", self.read_size)
  local text = file:read("*a") or ""
  file:close()
  for line, terminator in text:gmatch("([^\n]*)(\n?)") do
    self:add_line(line)
    if terminator ~= "" then self.read_size = self.read_size + #line + 1 end
  end
end

-- Routes are reused and are unique only within one receiver, so several senders may share a `destination`.
function KeyLog:find_senders(destination)
  self:read_new_lines()
  return self.senders[destination] or {}
end

local function expand_secret(secret, label, values)
  return hmac.new(secret, "sha256"):final(label .. "\0" .. values .. "\1")
end

-- Returns the key and the IV.
function KeyLog.derive_packet_key(sender, generation)
  local secret = sender.secret
  if generation > 0 then
    secret = expand_secret(secret, "hst1 generation", UInt64.new(generation):encode(false))
  end
  local key_material = expand_secret(secret, "hst1 " .. sender.side, "")
  return key_material:sub(1, 16), key_material:sub(17, 28)
end

return KeyLog
