-- AES-128-GCM with 32 bytes of associated data. A block is an array of four big-endian 32-bit words.
local cipher = require("openssl.cipher")

local band, bxor, lshift, rshift = bit.band, bit.bxor, bit.lshift, bit.rshift

local gcm = { TAG_SIZE = 16 }

local function to_block(bytes)
  local first, second, third, fourth = Struct.unpack(">i4i4i4i4", bytes)
  return { first, second, third, fourth }
end

local function add_blocks(left, right)
  return { bxor(left[1], right[1]), bxor(left[2], right[2]), bxor(left[3], right[3]),
           bxor(left[4], right[4]) }
end

-- `index` counts from 0, the most significant bit.
local function has_bit(block, index)
  return band(block[rshift(index, 5) + 1], lshift(1, 31 - index % 32)) ~= 0
end

local function find_first_bit(block)
  for index = 0, 127 do
    if has_bit(block, index) then return index end
  end
end

-- Multiplication in GCM's field.
local function multiply_blocks(left, right)
  local product = { 0, 0, 0, 0 }
  for index = 0, 127 do
    if has_bit(left, index) then product = add_blocks(product, right) end
    right = add_blocks({ rshift(right[1], 1), rshift(right[2], 1), rshift(right[3], 1), rshift(right[4], 1) },
                       { band(right[4], 1) * lshift(0xe1, 24), lshift(right[1], 31), lshift(right[2], 31),
                         lshift(right[3], 31) })
  end
  return product
end

-- luaossl accepts no associated data. Prepended to the ciphertext, it gives the same hash except for the last
-- block, which holds the two lengths. This returns the resulting difference between the tags.
local function compute_length_correction(key, ciphertext_size)
  local hash_key = to_block(cipher.new("aes-128-ecb"):encrypt(key, nil, false):final(("\0"):rep(16)))
  return multiply_blocks({ 0, 256, 0, bxor(8 * ciphertext_size, 8 * ciphertext_size + 256) }, hash_key)
end

local length_corrections = setmetatable({}, { __mode = "v" })

local function get_length_correction(key, ciphertext_size)
  local cache_key = key .. ciphertext_size
  local correction = length_corrections[cache_key] or compute_length_correction(key, ciphertext_size)
  length_corrections[cache_key] = correction
  return correction
end

-- Does not authenticate.
function gcm.decrypt(key, nonce, ciphertext)
  return cipher.new("aes-128-gcm"):decrypt(key, nonce):update(ciphertext)
end

local function compute_uncorrected_tag(key, nonce, associated_data, ciphertext)
  local encryption = cipher.new("aes-128-gcm"):encrypt(key, nonce)
  encryption:final(gcm.decrypt(key, nonce, associated_data .. ciphertext))
  return to_block(encryption:getTag(gcm.TAG_SIZE))
end

local function flip_bit(bytes, index)
  local position = rshift(index, 3) + 1
  local byte = bxor(bytes:byte(position), lshift(1, index % 8))
  return bytes:sub(1, position - 1) .. string.char(byte) .. bytes:sub(position + 1)
end

-- Gaussian elimination. `selection` has one bit for each unknown bit that has been added to `difference`.
local function eliminate_rows(rows, difference, selection)
  for _, row in ipairs(rows) do
    if has_bit(difference, row.pivot) then
      difference, selection = add_blocks(difference, row.difference), add_blocks(selection, row.selection)
    end
  end
  return { difference = difference, selection = selection, pivot = find_first_bit(difference) }
end

-- Returns a function of a nonce. It returns the associated data that makes `tag` authentic, or nil. The
-- result may differ from `associated_data` at the little-endian bit indexes in `unknown_bits`: the tag is
-- linear in them, so they are the solution of 128 equations, whose surplus still authenticates the packet.
function gcm.create_verifier(key, associated_data, ciphertext, tag, unknown_bits)
  local expected_tag = add_blocks(to_block(tag), get_length_correction(key, #ciphertext))
  local any_nonce = ("\0"):rep(12)
  local rows = {}
  for row_number, bit_index in ipairs(unknown_bits) do
    local difference = add_blocks(
      compute_uncorrected_tag(key, any_nonce, associated_data, ciphertext),
      compute_uncorrected_tag(key, any_nonce, flip_bit(associated_data, bit_index), ciphertext))
    local selection = { 0, 0, 0, 0 }
    selection[rshift(row_number, 5) + 1] = lshift(1, 31 - row_number % 32)
    rows[row_number] = eliminate_rows(rows, difference, selection)
  end

  return function(nonce)
    local actual_tag = compute_uncorrected_tag(key, nonce, associated_data, ciphertext)
    local remainder = eliminate_rows(rows, add_blocks(actual_tag, expected_tag), { 0, 0, 0, 0 })
    if remainder.pivot then return nil end
    local solution = associated_data
    for row_number, bit_index in ipairs(unknown_bits) do
      if has_bit(remainder.selection, row_number) then solution = flip_bit(solution, bit_index) end
    end
    return solution
  end
end

return gcm
