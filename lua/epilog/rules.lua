local Networks = require "epilog.networks"

---What the versions of one copy share. Only values shrinks, so the rest covers the keys of every version.
---@class epilog.Storage
---@field values table<string, string> The newest version, by full key.
---@field key_lengths table<integer, boolean>
---@field max_key_length integer
---@field networks epilog.Networks

---The keys under a prefix at one index.
---
---A transaction changes the shared values in place, and leaves what it has replaced with the previous version. So a
---change costs no copy, a lookup in the newest version costs no search, and an older version stays as it was until
---its last request drops it.
---@class epilog.Rules
---@field prefix string
---@field index number The index of the scan or the transaction that has made this version.
---@field private storage epilog.Storage
---@field private replaced table<string, string|false>? The values that the next transaction has replaced.
---@field private successor epilog.Rules?
local Rules = {}
Rules.__index = Rules

---@param prefix string
---@param index number
---@param storage epilog.Storage? That of the previous version.
---@return epilog.Rules
function Rules.new(prefix, index, storage)
    storage = storage or { values = {}, key_lengths = {}, max_key_length = 0, networks = Networks.new() }
    return setmetatable({ prefix = prefix, index = index, storage = storage }, Rules)
end

---Adds a scanned key. No request may have this version yet.
---@param key string
---@param value string
function Rules:load_value(key, value)
    local storage = self.storage
    storage.values[key], storage.key_lengths[#key] = value, true
    storage.max_key_length = math.max(storage.max_key_length, #key)
    storage.networks:add_key(key)
end

---Iterates over the keys and values. self must be the newest version, and remain so.
---@return fun(values: table<string, string>, key: string?): string, string
---@return table<string, string>
function Rules:iterate_values()
    return next, self.storage.values
end

---One operation of a transaction. Without value it deletes key, or with is_range the keys from key to before end_key.
---@class epilog.Change
---@field key string
---@field value string?
---@field is_range boolean?
---@field end_key string? Absent if the range is unbounded.

---Returns the version after a transaction. self must be the newest version.
---@param index number
---@param changes epilog.Change[]
---@return epilog.Rules
function Rules:apply_transaction(index, changes)
    local values, replaced = self.storage.values, {}
    self.replaced, self.successor = replaced, Rules.new(self.prefix, index, self.storage)
    ---@param key string
    local function remove_value(key)
        if replaced[key] == nil then
            replaced[key] = values[key] or false
        end
        values[key] = nil
    end
    for _, change in ipairs(changes) do
        if change.is_range then
            local start_key, end_key = change.key, change.end_key
            for key in pairs(values) do
                if key >= start_key and (not end_key or key < end_key) then
                    remove_value(key)
                end
            end
        else
            remove_value(change.key)
            if change.value then
                self:load_value(change.key, change.value)
            end
        end
    end
    return self.successor
end

---Returns the transaction that has followed this version, as changes of single keys.
---@return epilog.Change[]
function Rules:list_next_changes()
    local changes = {}
    for key in pairs(self.replaced) do
        changes[#changes + 1] = { key = key, value = self.successor:read_value(key) }
    end
    return changes
end

---Is get_value without the check of the prefix.
---@param key string
---@return string?
function Rules:read_value(key)
    local version = self
    while version.replaced do
        local value = version.replaced[key]
        if value ~= nil then
            return value or nil
        end
        version = version.successor --[[@as epilog.Rules]]
    end
    return self.storage.values[key]
end

---A key outside the copy may well exist, so its absence is no answer.
---@private
---@param key string
function Rules:require_followed(key)
    if key:sub(1, #self.prefix) ~= self.prefix then
        error(string.format("epilog: %q is outside the followed prefix %q", key:sub(1, 200), self.prefix))
    end
end

---Returns the value of a key, or nil. An empty value is "", which is true in Lua.
---@param key string
---@return string?
function Rules:get_value(key)
    self:require_followed(key)
    return self:read_value(key)
end

---Returns the longest key under prefix that prefix .. subject starts with, as /v1/match/prefix does.
---@param prefix string
---@param subject string
---@return string? value, string? key
function Rules:match_prefix(prefix, subject)
    self:require_followed(prefix)
    local storage, text = self.storage, prefix .. subject
    for length = math.min(#text, storage.max_key_length), #prefix, -1 do
        if storage.key_lengths[length] then
            local key = text:sub(1, length)
            local value = self:read_value(key)
            if value then
                return value, key
            end
        end
    end
    return nil, nil
end

---Returns the most specific address or network under prefix that holds address, as /v1/match/cidr does.
---@param prefix string
---@param address string
---@return string? value, string? key
function Rules:match_cidr(prefix, address)
    self:require_followed(prefix)
    return self.storage.networks:match_address(self, prefix, address)
end

return Rules
