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
int epilog_getppid(void) __asm__("getppid");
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

---What the header says about the newest state. The indexes are text, since cjson rounds a number to 14 digits.
---@class epilog.CacheHeader
---@field version integer
---@field index string
---@field pages_index string
---@field cluster_id string?
---@field site string?
---@field boot_id string?
---@field fresh_at number?

---One followed prefix of one nginx.
---@class epilog.Instance
---@field name string Is the same after a restart.
---@field id string Tells apart the instances with one name on one host, as in containers. It can change at a reboot.
---@field cache_path string? Absent if no directory is usable.

---@class epilog.Cache
---@field private path string
---@field private header epilog.CacheHeader?
---@field private file file*? Open while this worker has written every transaction up to header.index.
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
---@return string? directory_id Its device and inode, if it is private.
local function create_private_directory(path)
    ffi.C.epilog_mkdir(path, PRIVATE_MODE)
    local directory_id, status = identify_file(path, AT_SYMLINK_NOFOLLOW)
    local is_private = status.uid == ffi.C.epilog_geteuid() and
        bit.band(status.mode, TYPE_AND_ACCESS_BITS) == DIRECTORY_TYPE + PRIVATE_MODE
    return is_private and directory_id or nil
end

---Returns the argument of -c in the title of nginx's master process, which identifies the instance, or "".
---@return string path
---@return boolean is_master_visible
local function read_configuration_path()
    local file = io.open(string.format("/proc/%d/cmdline", ffi.C.epilog_getppid()))
    if not file then
        return "", false
    end
    local title = file:read("*a") or ""
    file:close()
    return title:match("^nginx: master process.- %-c *([^%s%z]+)") or "", true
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
---the ID depends on nothing that a reload can change: only on the boot, the container and -p. The cache's directory
---counts only if the master is hidden, because nothing else then tells apart instances that differ in -c.
---@param directory_id string?
---@return string
local function compute_instance_id(directory_id)
    local _, is_master_visible = read_configuration_path()
    return ngx.md5(table.concat({
        clock.read_boot_id() or "", identify_file("/proc/self/ns/pid", 0) or "", identify_file("/", 0) or "",
        resolve_nginx_prefix(), not is_master_visible and directory_id or "",
    }, "\n"))
end

---@param options epilog.Options
---@return epilog.Cache? cache Absent if no directory is usable, which is logged.
---@return epilog.Instance instance
function Cache.open(options)
    local parents = options.cache_directory and { options.cache_directory } or { ngx.config.prefix(), "/var/tmp" }
    -- The name outlasts a new token or a new list of endpoints. Without the option site, the endpoint tells the site.
    local configuration_path = read_configuration_path()
    local name = ngx.md5(table.concat({
        resolve_nginx_prefix(), configuration_path, options.site or options.endpoints[1], options.prefix,
    }, "\n"))
    -- A status holds no keys, so the prefix is only in the hash. The name outlasts another endpoint or site.
    local instance_name = string.format("%s#lua-%.8s", configuration_path ~= "" and configuration_path or "nginx",
        ngx.md5(ngx.config.prefix() .. "\n" .. options.prefix))
    for _, parent in ipairs(parents) do
        local directory = string.format("%s/epilog-rules-%d", parent, ffi.C.epilog_geteuid())
        local directory_id = create_private_directory(directory)
        if directory_id then
            local path, id = directory .. "/" .. name, compute_instance_id(directory_id)
            return setmetatable({ path = path, spare_size = 0 }, Cache),
                { name = instance_name, id = id, cache_path = path }
        end
    end
    ngx.log(ngx.ERR, "epilog: the rules of ", options.prefix, " will not outlast a reload, because no private ",
        "directory can be created in ", table.concat(parents, " or "), "; set cache_directory")
    return nil, { name = instance_name, id = compute_instance_id() }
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
    return header
end

---@param file file*
---@param prefix string
---@param header epilog.CacheHeader
---@return epilog.Rules?
local function read_rules(file, prefix, header)
    local rules = Rules.new(prefix, tonumber(header.pages_index) or 0)
    repeat
        local page = json.decode(file:read("*l") or "")
        if type(page) ~= "table" then
            return nil
        end
        for index = 1, #page, 2 do
            rules:load_value(page[index], page[index + 1])
        end
        ngx.sleep(0.001)
    until #page == 0
    local paused_at = clock.read_time()
    for line in file:lines() do
        local transaction = json.decode(line)
        if type(transaction) ~= "table" then
            break
        end
        rules = rules:apply_transaction(tonumber(transaction[1]) or 0, transaction[2])
        if clock.read_time() - paused_at > 0.01 then
            ngx.sleep(0.001)
            paused_at = clock.read_time()
        end
    end
    return rules
end

---@param prefix string
---@return epilog.Rules? rules
---@return number fresh_at A time at which rules was the newest committed state.
function Cache:load_rules(prefix)
    local file = io.open(self.path)
    if not file then
        return nil, -math.huge
    end
    local header = read_header(file)
    local is_read, rules = pcall(read_rules, file, prefix, header)
    file:close()
    if not (is_read and rules and header) then
        return nil, -math.huge
    end
    local is_age_known = header.boot_id and header.boot_id == clock.read_boot_id() and
        rules.index >= tonumber(header.index)
    return rules, is_age_known and header.fresh_at or -math.huge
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
        os.remove(self.path .. ".new")
        os.remove(self.path)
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

---Reports whether the file has grown too long.
---@return boolean
function Cache:is_full()
    return self.file ~= nil and self.spare_size < 0
end

---Replaces the file. It lets the worker serve requests between pages, and rules must not change meanwhile.
---@param rules epilog.Rules
---@param cluster_id string?
---@param site string?
function Cache:save_rules(rules, cluster_id, site)
    self:close()
    self:try_write(function()
        local index = string.format("%.0f", rules.index)
        self.header = {
            version = FORMAT_VERSION, index = index, pages_index = index, cluster_id = cluster_id, site = site,
            boot_id = clock.read_boot_id(),
        }
        os.remove(self.path .. ".new")
        local file = assert(io.open(self.path .. ".new", "w"))
        self.file = file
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
            end
        end
        assert(file:write(#page > 0 and assert(json.encode(page)) .. "\n" or "", "[]\n") and file:flush())
        self.spare_size = assert(file:seek()) + SPARE_LOG_SIZE
        if ngx.worker.exiting() then
            return self:close() -- Its successor writes the file now.
        end
        assert(os.rename(self.path .. ".new", self.path))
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
