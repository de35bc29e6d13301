-- Tells the workers from before a reload where the first of the current workers keeps its cache.
--
-- An old worker still answers on its open connections, but it cannot keep a watch or report, because nginx never ends
-- a worker with a running timer. So --wait passes on the reports of its successors alone. The invariant that makes this
-- right: the first worker reports an index only once the announced file has it, or after it has announced that it
-- cannot write one. An old worker reads that file at each lookup, which needs neither a node nor a phase that can wait.
--
-- The announcement has a path of its own, because a reload can change the options that the cache's path depends on.
local json = require("cjson.safe").new()

---@class epilog.Announcement
---@field instance_id string Containers may share the directory.
---@field pid integer
---@field cache_path string?
---@field has_gap boolean? Set while the worker reports indexes that the cache lacks.

---@class epilog.Succession
---@field private instance epilog.Instance
---@field private cache_path string? As last announced.
---@field private has_gap boolean? As last announced.
local Succession = {}
Succession.__index = Succession

---@param instance epilog.Instance
---@return epilog.Succession
function Succession.new(instance)
    return setmetatable({ instance = instance }, Succession)
end

---Overwrites the first line in place, which also works on a full disk.
---@private
---@param suffix string
---@param line string
---@return boolean is_written
function Succession:write_line(suffix, line)
    local path = self.instance.announcement_path
    local file = path and (io.open(path .. suffix, "r+") or io.open(path .. suffix, "w"))
    if not file then
        return false
    end
    file:write(line .. "\n")
    return file:close() == true
end

---@private
---@param suffix string
---@return string
function Succession:read_line(suffix)
    local path = self.instance.announcement_path
    local file = path and io.open(path .. suffix)
    local line = file and file:read("*l")
    if file then
        file:close()
    end
    return line or ""
end

---Announces this worker, unless it has already done so with these arguments.
---@private
---@param cache_path string?
---@param has_gap boolean
function Succession:write_announcement(cache_path, has_gap)
    if (cache_path ~= self.cache_path or has_gap ~= self.has_gap) and self:write_line("", assert(json.encode({
            instance_id = self.instance.id, pid = ngx.worker.pid(), cache_path = cache_path, has_gap = has_gap,
        }))) then
        self.cache_path, self.has_gap = cache_path, has_gap
    end
end

---Announces this worker with its predecessor's cache, which has every confirmed change until this one saves a scan.
function Succession:announce_start()
    local own_path = self.instance.cache_path
    local previous = own_path and self:read_announcement() or {}
    self:write_announcement(previous.cache_path or own_path, previous.has_gap == true)
end

---Announces the cache of this worker.
---@param has_gap boolean
function Succession:announce_cache(has_gap)
    self:write_announcement(self.instance.cache_path, has_gap)
end

---Records that this worker no longer writes its cache. Its successor may have announced itself, so that file stays.
function Succession:announce_exit()
    self:write_line("-exit", tostring(ngx.worker.pid()))
end

---@return epilog.Announcement?
function Succession:read_announcement()
    local announcement = json.decode(self:read_line(""))
    return type(announcement) == "table" and announcement.instance_id == self.instance.id and announcement or nil
end

---Reports whether the worker of announcement is shutting down too, as when nginx quits.
---@param announcement epilog.Announcement
---@return boolean
function Succession:has_exited(announcement)
    return tonumber(self:read_line("-exit")) == announcement.pid
end

---@param pid string
---@param name string
---@return string content Empty if the process has ended, or /proc hides it.
local function read_process_file(pid, name)
    local file = io.open(string.format("/proc/%s/%s", pid, name))
    local content = file and file:read("*a")
    if file then
        file:close()
    end
    return content or ""
end

---Reports whether the master has a current worker of another user, whose announcement this one cannot read.
---@return boolean
function Succession.has_worker_of_another_user()
    local master_pid, uid = read_process_file("self", "status"):match("\nPPid:%s*(%d+).-\nUid:%s*(%d+)")
    local children = master_pid and read_process_file(master_pid, "task/" .. master_pid .. "/children") or ""
    for pid in children:gmatch("%d+") do
        local is_current_worker = read_process_file(pid, "cmdline"):find(": worker process[%z ]*$")
        if is_current_worker and (read_process_file(pid, "status"):match("\nUid:%s*(%d+)") or uid) ~= uid then
            return true
        end
    end
    return false
end

return Succession
