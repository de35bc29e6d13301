-- Keeps the last rules of a prefix in a file, because a reload of nginx starts workers with no memory of them. Without
-- it they would have no rules while every endpoint is down, and could not tell that an endpoint is behind the old ones.
--
-- The file has a header line of fixed size, which is overwritten in place. Each further line is a JSON array: pages of
-- keys and values, an empty array after the last page, and then one line for each later transaction. It is never
-- synced. A reader stops at the first damaged line, and so has the state at some index, or nothing.
local Rules = require "epilog.rules"
local bit = require "bit"
local clock = require "epilog.clock"
local ffi = require "ffi"
local json = require("cjson.safe").new()

ffi.cdef [[
typedef struct {
    uint32_t before[5], uid, gid;
    uint16_t mode, padding;
    uint64_t inode, between[12];
    uint32_t device_major, device_minor;
    uint8_t after[112];
} epilog_status;
int epilog_statx(int directory, const char *path, int flags, unsigned mask, epilog_status *result) __asm__("statx");
int epilog_mkdir(const char *path, unsigned mode) __asm__("mkdir");
char *epilog_getcwd(char *buffer, size_t size) __asm__("getcwd");
extern int epilog_argc __asm__("ngx_argc");
extern char **epilog_argv __asm__("ngx_argv");
unsigned epilog_geteuid(void) __asm__("geteuid");
]]

local AT_FDCWD, AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS = -100, 0x100, 0x7ff
local MAX_PATH_SIZE = 4096
local PRIVATE_MODE, DIRECTORY_TYPE = tonumber("700", 8), tonumber("40000", 8)
local TYPE_AND_ACCESS_BITS = tonumber("170777", 8)

local FORMAT_VERSION, HEADER_SIZE = 1, 512
-- Encoding or decoding a page keeps the worker from its requests for a few milliseconds.
local PAGE_KEY_COUNT, PAGE_SIZE = 5000, 1024 * 1024
-- The file is written again once its transactions exceed its pages by this many bytes.
local SPARE_LOG_SIZE = 4 * 1024 * 1024
-- A new worker that reads the file pauses for its requests after this long.
local BUSY_SECONDS = 0.005
local BOOT_ID = clock.read_boot_id()

---What the header says about the newest state. The indexes are text, since cjson rounds a number to 14 digits.
---@class epilog.CacheHeader
---@field version integer
---@field index string
---@field pages_index string
---@field cluster_id string?
---@field site string?
---@field boot_id string?
---@field fresh_at number?
---@field saved_at number? When the pages were written, which identifies the file.
---@field rewound_at number? When a scan last gave this or an earlier writer a lower index, as after a restore.
---@field pages_end integer? The offset of the first transaction.

---One followed prefix of one nginx.
---@class epilog.Instance
---@field name string Is the same after a restart.
---@field id string Tells apart the instances with one name on one host, as in containers. It can change at a reboot.
---@field cache_path string? Absent if no directory is usable.
---@field announcement_path string? Depends on no option, unless only cache_directory is usable.

---@class epilog.Cache
---@field private path string
---@field private temporary_path string Has the instance's ID, because containers may share the directory.
---@field private header epilog.CacheHeader?
---@field private file file*? Open while this worker has written every transaction up to header.index.
---@field private file_id string?
---@field private spare_size number
local Cache = {}
Cache.__index = Cache

---@param path string
---@param flags integer
---@return string? file_id Its device and inode.
---@return table<string, integer> status
local function identify_file(path, flags)
    local status = ffi.new("epilog_status") --[[@as table<string, integer>]]
    local has_statx, result = pcall(function()
        return ffi.C.epilog_statx(AT_FDCWD, path, flags, STATX_BASIC_STATS, status)
    end)
    return has_statx and result == 0 and
        string.format("%d %d %s", status.device_major, status.device_minor, status.inode) or nil, status
end

---Creates path, and checks that no other user can have put rules there. Workers may have a umask of 0.
---@param path string
---@return boolean is_private
local function create_private_directory(path)
    ffi.C.epilog_mkdir(path, PRIVATE_MODE)
    local directory_id, status = identify_file(path, AT_SYMLINK_NOFOLLOW)
    return directory_id ~= nil and status.uid == ffi.C.epilog_geteuid() and
        bit.band(status.mode, TYPE_AND_ACCESS_BITS) == DIRECTORY_TYPE + PRIVATE_MODE
end

---Returns the argument of -c, which identifies the instance, or "". It does not use /proc, which may be hidden.
---@return string
local function read_configuration_path()
    local arguments = {}
    for index = 1, ffi.C.epilog_argc - 1 do
        arguments[index] = " " .. ffi.string(ffi.C.epilog_argv[index])
    end
    return table.concat(arguments):match(" %-c *(%S+)") or ""
end

---Returns the argument of -p, after the working directory if it is relative. nginx does not resolve it.
---@return string
local function resolve_nginx_prefix()
    local prefix, buffer = ngx.config.prefix(), ffi.new("char[?]", MAX_PATH_SIZE)
    if prefix:sub(1, 1) == "/" or ffi.C.epilog_getcwd(buffer, MAX_PATH_SIZE) == nil then
        return prefix
    end
    return ffi.string(buffer) .. "/" .. prefix
end

---Returns epilog.Instance.id.
---
---Old and new workers report side by side during a reload, and the node keeps two IDs that have done so for good. So
---the ID depends on nothing that a reload can change: only on the boot, the container and -p.
---@return string
local function compute_instance_id()
    return ngx.md5(table.concat({
        clock.read_boot_id() or "", identify_file("/proc/self/ns/pid", 0) or "", identify_file("/", 0) or "",
        resolve_nginx_prefix(),
    }, "\n"))
end

---@param parents string[]
---@param name_parts string[]
---@return string? path That of a file in the first usable one of parents.
local function choose_path(parents, name_parts)
    for _, parent in ipairs(parents) do
        local directory = string.format("%s/epilog-rules-%d", parent, ffi.C.epilog_geteuid())
        if create_private_directory(directory) then
            return directory .. "/" .. ngx.md5(table.concat(name_parts, "\n"))
        end
    end
    return nil
end

---@param options epilog.Options
---@return epilog.Cache? cache Absent if no directory is usable, which is logged.
---@return epilog.Instance instance
function Cache.open(options)
    local parents = options.cache_directory and { options.cache_directory } or { ngx.config.prefix(), "/var/tmp" }
    local nginx_prefix, configuration_path = resolve_nginx_prefix(), read_configuration_path()
    -- The name outlasts a new token or a new list of endpoints. Without the option site, the endpoint tells the site.
    local path = choose_path(parents,
        { nginx_prefix, configuration_path, options.site or options.endpoints[1], options.prefix })
    local stem = choose_path({ ngx.config.prefix(), "/var/tmp", options.cache_directory },
        { nginx_prefix, configuration_path, options.prefix })
    local instance = {
        -- A status holds no keys, so the prefix is only in the hash. The name outlasts another endpoint or site.
        name = string.format("%s#lua-%.8s", configuration_path ~= "" and configuration_path or "nginx",
            ngx.md5(ngx.config.prefix() .. "\n" .. options.prefix)),
        id = compute_instance_id(), cache_path = path, announcement_path = stem and stem .. ".writer",
    }
    if not path then
        ngx.log(ngx.ERR, "epilog: the rules of ", options.prefix, " will not outlast a reload, because no private ",
            "directory can be created in ", table.concat(parents, " or "), "; set cache_directory")
    end
    local cache = path and { path = path, temporary_path = path .. ".new-" .. instance.id, spare_size = 0 }
    return cache and setmetatable(cache, Cache) or nil, instance
end

---@param file file*
---@return epilog.CacheHeader?
local function read_header(file)
    local header = json.decode(file:read("*l") or "")
    return type(header) == "table" and header.version == FORMAT_VERSION and header or nil
end

---@return epilog.CacheHeader?
function Cache:read_header()
    local file = io.open(self.path)
    local header = file and read_header(file)
    if file then
        file:close()
    end
    if header and header.boot_id ~= BOOT_ID then
        header.rewound_at = nil -- The clock has started again.
    end
    return header
end

---@param file file*
---@param prefix string
---@param header epilog.CacheHeader
---@param pause fun() Called after each page.
---@return epilog.Rules?
local function read_pages(file, prefix, header, pause)
    local rules = Rules.new(prefix, tonumber(header.pages_index) or 0)
    repeat
        local page = json.decode(file:read("*l") or "")
        if type(page) ~= "table" then
            return nil
        end
        for index = 1, #page, 2 do
            rules:load_value(page[index], page[index + 1])
        end
        pause()
    until #page == 0
    return rules
end

---Applies the transactions after index to rules.
---@param file file*
---@param rules epilog.Rules
---@param index number
---@param pause fun() Called after each transaction.
---@return epilog.Rules
---@return integer offset That of the first line that is damaged, incomplete or unwritten.
local function read_transactions(file, rules, index, pause)
    local offset = assert(file:seek())
    while true do
        local line = file:read("*L") or ""
        local transaction = line:sub(-1) == "\n" and json.decode(line)
        if type(transaction) ~= "table" then
            return rules, offset
        end
        local transaction_index = tonumber(transaction[1]) or 0
        if transaction_index > index then
            rules = rules:apply_transaction(transaction_index, transaction[2])
        end
        offset = offset + #line
        pause()
    end
end

---@param prefix string
---@return epilog.Rules? rules
---@return number fresh_at A time at which rules was the newest committed state.
function Cache:load_rules(prefix)
    local file = io.open(self.path)
    if not file then
        return nil, -math.huge
    end
    local header, paused_at = read_header(file), clock.read_time()
    local function pause()
        if clock.read_time() - paused_at > BUSY_SECONDS then
            ngx.sleep(0.001)
            paused_at = clock.read_time()
        end
    end
    local is_read, rules = pcall(function()
        local paged = header and read_pages(file, prefix, header, pause)
        return paged and read_transactions(file, paged, paged.index, pause)
    end)
    file:close()
    if not (is_read and rules and header) then
        return nil, -math.huge
    end
    local is_age_known = header.boot_id and header.boot_id == BOOT_ID and
        rules.index >= tonumber(header.index)
    return rules, is_age_known and header.fresh_at or -math.huge
end

---A worker's rules, and what they are a copy of.
---@class epilog.Copy
---@field rules epilog.Rules
---@field index number The newest index at which the prefix is as in rules.
---@field cluster_id string?
---@field site string?
---@field loaded_at number When the scan was made that rules continues.
---@field fresh_at number
---@field offsets table<number, integer> Up to where rules has the transactions of a file, by its saved_at.

local function skip_pause() end

---@param file file*
---@param header epilog.CacheHeader
---@param copy epilog.Copy
---@return boolean is_read
local function advance_copy(file, header, copy)
    local saved_at, index = header.saved_at or -math.huge, tonumber(header.pages_index) or 0
    local is_same_state = header.cluster_id == copy.cluster_id and header.site == copy.site and
        (header.rewound_at or -math.huge) <= copy.loaded_at
    if header.boot_id ~= BOOT_ID or not is_same_state and saved_at <= copy.loaded_at then
        return true -- No later worker has written it.
    elseif is_same_state and copy.index >= index and header.pages_end then
        assert(file:seek("set", copy.offsets[saved_at] or header.pages_end))
    else
        local rules = read_pages(file, copy.rules.prefix, header, skip_pause)
        if not rules then
            return false
        end
        copy.rules, copy.index, copy.cluster_id, copy.site = rules, index, header.cluster_id, header.site
        copy.loaded_at = saved_at
    end
    copy.rules, copy.offsets[saved_at] = read_transactions(file, copy.rules, copy.index, skip_pause)
    copy.index = math.max(copy.index, copy.rules.index)
    copy.fresh_at = math.max(copy.fresh_at, header.fresh_at or -math.huge)
    return true
end

---Makes copy at least as new as the file at path, which another worker writes. It never yields, so it works in every
---phase. It reads the pages only if they are newer than copy.
---@param path string
---@param copy epilog.Copy
---@return boolean is_read
function Cache.advance_copy(path, copy)
    local file = io.open(path)
    if not file then
        return false
    end
    local header = read_header(file)
    local is_read = header ~= nil and advance_copy(file, header, copy)
    file:close()
    return is_read
end

---@private
function Cache:write_header()
    local file, text = assert(self.file), assert(json.encode(self.header))
    assert(file:seek("set") and file:write(text, string.rep(" ", HEADER_SIZE - #text), "\n") and file:seek("end"))
end

---Calls write, and removes the file if that fails: an outdated one would take a later worker back.
---@private
---@param write fun()
function Cache:try_write(write)
    local is_written, failure = pcall(write)
    if not is_written then
        ngx.log(ngx.ERR, "epilog: cannot write ", self.path, ": ", tostring(failure))
        self:close()
        if not ngx.worker.exiting() then -- Otherwise they are its successor's.
            os.remove(self.temporary_path)
            os.remove(self.path)
        end
    end
end

---@private
function Cache:close()
    if self.file then
        self.file:close()
        self.file = nil
    end
end

---Reports whether the file has every transaction that was appended since save_rules.
---@return boolean
function Cache:is_current()
    return self.file ~= nil
end

---Reports whether another process has replaced or removed the file that this worker appends to.
---@return boolean
function Cache:is_displaced()
    return self.file ~= nil and identify_file(self.path, 0) ~= self.file_id
end

---Reports whether the file has grown too long.
---@return boolean
function Cache:is_full()
    return self.file ~= nil and self.spare_size < 0
end

---Replaces the file. It lets the worker serve requests between pages, and rules must not change meanwhile.
---@param rules epilog.Rules
---@param cluster_id string?
---@param site string?
---@param rewound_at number?
function Cache:save_rules(rules, cluster_id, site, rewound_at)
    self:close()
    self:try_write(function()
        local index = string.format("%.0f", rules.index)
        self.header = {
            version = FORMAT_VERSION, index = index, pages_index = index, cluster_id = cluster_id, site = site,
            boot_id = BOOT_ID, saved_at = clock.read_time(), rewound_at = rewound_at,
        }
        os.remove(self.temporary_path)
        local file = assert(io.open(self.temporary_path, "w"))
        self.file, self.file_id = file, identify_file(self.temporary_path, 0)
        self:write_header()
        local page, size = {}, 0
        for key, value in rules:iterate_values() do
            page[#page + 1] = key
            page[#page + 1] = value
            size = size + #key + #value
            if #page == 2 * PAGE_KEY_COUNT or size > PAGE_SIZE then
                assert(file:write(assert(json.encode(page)), "\n"))
                page, size = {}, 0
                ngx.sleep(0.001)
                if ngx.worker.exiting() then
                    return self:close() -- Its successor writes the file now, and lookups may change rules.
                end
            end
        end
        assert(file:write(#page > 0 and assert(json.encode(page)) .. "\n" or "", "[]\n") and file:flush())
        self.header.pages_end = assert(file:seek())
        self.spare_size = self.header.pages_end + SPARE_LOG_SIZE
        self:write_header()
        assert(os.rename(self.temporary_path, self.path))
    end)
end

---@param index number
---@param changes epilog.Change[]
function Cache:append_transaction(index, changes)
    local file, header = self.file, self.header
    if file and header then
        self:try_write(function()
            header.index = string.format("%.0f", index)
            local line = assert(json.encode({ header.index, changes }))
            assert(file:write(line, "\n") and file:flush())
            self.spare_size = self.spare_size - #line
            self:write_header()
        end)
    end
end

---@param fresh_at number A time at which the file's state was the newest committed one.
function Cache:record_freshness(fresh_at)
    if self.file and self.header and fresh_at > -math.huge then
        self.header.fresh_at = fresh_at
        self:try_write(function() self:write_header() end)
    end
end

return Cache
