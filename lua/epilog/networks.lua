-- Finds the most specific network that holds an address, as a node does: it spells each candidate key in canonical
-- form and looks that up. A key in any other form therefore matches nothing, here as there.
local bit = require "bit"
local ffi = require "ffi"

ffi.cdef "int inet_pton(int family, const char *text, void *address);"

local band, format, lshift, rshift = bit.band, string.format, bit.lshift, bit.rshift

local AF_INET = 2
local AF_INET6 = ({ Linux = 10, OSX = 30 })[ffi.os] or 28

-- The last parsed address, in network byte order. Nothing yields between its parsing and its use.
local octets = ffi.new("uint8_t[16]") --[[@as integer[] ]]

-- The length of a key that is an address without "/32", which takes precedence over one with it.
local BARE_LENGTH = 33
-- 2 MiB. Of the absent keys, 3% then pass the filter beside 500,000 present ones.
local FILTER_BITS = 24

---Says which candidates are worth spelling, which costs ten times as much. It covers every key that was ever added:
---deletions leave it unchanged, so it is also right for each earlier version of the rules.
---@class epilog.Networks
---@field private ipv4_masks integer[] For each /16, bit n - 1 is set if a network of length n overlaps it.
---@field private ipv4_filter integer[] A Bloom filter of networks, with one hash function.
---@field private ipv6_lengths table<integer, boolean>
local Networks = {}
Networks.__index = Networks

---@return epilog.Networks
function Networks.new()
    return setmetatable({
        ipv4_masks = ffi.new("int32_t[65536]"), ipv4_filter = ffi.new("int32_t[?]", lshift(1, FILTER_BITS - 5)),
        ipv6_lengths = {},
    }, Networks)
end

---@param network integer
---@param length integer
---@return integer index, integer mask The position of the network's bit in ipv4_filter.
local function locate_filter_bit(network, length)
    -- tobit is defined only below 2^51, so the factor must be below 2^20.
    local hash = bit.tobit(bit.bxor(network, rshift(network, 13), lshift(length, 25)) * 1000003)
    return rshift(hash, 32 - FILTER_BITS + 5), lshift(1, rshift(hash, 32 - FILTER_BITS))
end

---Parses the decimal number that ends at byte last of key. Unlike a pattern, this is compiled.
---@param key string
---@param last integer
---@return integer? number Absent without a digit there.
---@return integer? separator The byte before the number, if any.
---@return integer last The index of the byte before that.
local function parse_number_backward(key, last)
    local number, factor, byte = 0, 1, last > 0 and key:byte(last) or nil
    while byte and byte >= 48 and byte <= 57 and factor <= 100 do
        number, factor, last = number + (byte - 48) * factor, factor * 10, last - 1
        byte = last > 0 and key:byte(last) or nil
    end
    return factor > 1 and number or nil, byte, last - 1
end

local DOT, SLASH = ("./"):byte(1, 2)

---Records the network that key ends in, if any. A key that only resembles one costs a futile lookup.
---@param key string
function Networks:add_key(key)
    local number, separator, last = parse_number_backward(key, #key)
    local length = BARE_LENGTH
    if number and separator == SLASH then
        length = number
        number, separator, last = parse_number_backward(key, last)
        if separator ~= DOT and key:find(":", 1, true) then
            self.ipv6_lengths[length] = true
        end
    end
    local network = 0
    for shift = 0, 24, 8 do
        if not number or shift < 24 and separator ~= DOT then
            return
        end
        network = bit.bor(network, lshift(number, shift))
        number, separator, last = parse_number_backward(key, last)
    end
    local index, mask = locate_filter_bit(network, length)
    self.ipv4_filter[index] = bit.bor(self.ipv4_filter[index], mask)
    if length >= 1 and length <= 32 then
        local start, count = rshift(network, 16), length < 16 and lshift(1, 16 - length) or 1
        for bucket = start, math.min(start + count - 1, 65535) do
            self.ipv4_masks[bucket] = bit.bor(self.ipv4_masks[bucket], lshift(1, length - 1))
        end
    end
end

---Spells the first length bits of octets as RFC 5952 does: "::" replaces the first of the longest runs of two or
---more zero groups.
---@param length integer
---@return string
local function format_ipv6_network(length)
    local groups, run_start, longest_start, longest_size = {}, 1, 0, 1
    for index = 1, 8 do
        local kept_bits = math.max(0, math.min(16, length - 16 * (index - 1)))
        local group = band(octets[2 * index - 2] * 256 + octets[2 * index - 1], lshift(0xffff, 16 - kept_bits))
        groups[index] = format("%x", group)
        if group ~= 0 then
            run_start = index + 1
        elseif index - run_start + 1 > longest_size then
            longest_start, longest_size = run_start, index - run_start + 1
        end
    end
    if longest_start == 0 then
        return table.concat(groups, ":")
    end
    return table.concat(groups, ":", 1, longest_start - 1) .. "::" ..
        table.concat(groups, ":", longest_start + longest_size)
end

---@private
---@param rules epilog.Rules
---@param prefix string
---@param network integer
---@param length integer
---@return string? value, string? key
function Networks:read_ipv4_network(rules, prefix, network, length)
    local index, mask = locate_filter_bit(network, length)
    if band(self.ipv4_filter[index], mask) == 0 then
        return nil, nil
    end
    local key = format("%s%d.%d.%d.%d", prefix, rshift(network, 24), band(rshift(network, 16), 255),
        band(rshift(network, 8), 255), band(network, 255))
    if length ~= BARE_LENGTH then
        key = format("%s/%d", key, length)
    end
    local value = rules:read_value(key)
    return value, value and key
end

---@private
---@param rules epilog.Rules
---@param prefix string
---@param offset integer The index in octets of the address.
---@return string? value, string? key
function Networks:match_ipv4(rules, prefix, offset)
    local address = bit.bor(lshift(octets[offset], 24), lshift(octets[offset + 1], 16), lshift(octets[offset + 2], 8),
        octets[offset + 3])
    local value, key = self:read_ipv4_network(rules, prefix, address, BARE_LENGTH)
    local mask, length = self.ipv4_masks[rshift(address, 16)], 32
    while not value and mask ~= 0 do
        if mask < 0 then
            value, key = self:read_ipv4_network(rules, prefix, band(address, lshift(-1, 32 - length)), length)
        end
        mask, length = lshift(mask, 1), length - 1
    end
    if value then
        return value, key
    end
    return self:read_ipv4_network(rules, prefix, 0, 0)
end

---@private
---@param rules epilog.Rules
---@param prefix string
---@return string? value, string? key
function Networks:match_ipv6(rules, prefix)
    local key = prefix .. format_ipv6_network(128)
    local value, length = rules:read_value(key), 128
    while not value and length >= 0 do
        if self.ipv6_lengths[length] then
            key = format("%s%s/%d", prefix, format_ipv6_network(length), length)
            value = rules:read_value(key)
        end
        length = length - 1
    end
    return value, value and key
end

---@return boolean
local function is_ipv4_mapped()
    for index = 0, 9 do
        if octets[index] ~= 0 then
            return false
        end
    end
    return octets[10] == 255 and octets[11] == 255
end

---@param rules epilog.Rules
---@param prefix string
---@param address string
---@return string? value, string? key
function Networks:match_address(rules, prefix, address)
    -- add_key could not tell such a digit from the first of the address.
    local last_byte = prefix:byte(-1) or 0
    if last_byte >= 48 and last_byte <= 57 then
        error(format("epilog: the prefix %q ends in a digit, expected a separator such as /", prefix))
    end
    -- inet_pton would stop at a zero byte.
    if type(address) == "string" and not address:find("\0", 1, true) then
        if ffi.C.inet_pton(AF_INET, address, octets) == 1 then
            return self:match_ipv4(rules, prefix, 0)
        elseif ffi.C.inet_pton(AF_INET6, address, octets) == 1 then
            if is_ipv4_mapped() then
                return self:match_ipv4(rules, prefix, 12)
            end
            return self:match_ipv6(rules, prefix)
        end
    end
    error(format("epilog: address is %q, expected an IPv4 or IPv6 address", tostring(address):sub(1, 64)))
end

return Networks
