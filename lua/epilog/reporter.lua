-- Registers this nginx at the site's node as `epilog render` does for a file, so that --wait covers its workers.
--
-- The workers share no memory that the configuration has not declared, and a node tracks too few renderers to give each
-- worker a registration. So each writes its index to a small file beside the cache, and the first reports the lowest. A
-- worker that hangs or loses its watch thereby holds the index back, and an nginx that stops falls silent.
local clock = require "epilog.clock"
local ffi = require "ffi"
local http = require "epilog.http"
local json = require("cjson.safe").new()

ffi.cdef [[
int epilog_gethostname(char *name, size_t size) __asm__("gethostname");
]]

-- A change is confirmed within two checks. A record and a report that have not changed are repeated less often.
local CHECK_INTERVAL_SECONDS, REPEAT_INTERVAL_SECONDS = 0.1, 1
local REPORT_TIMEOUT_MS = 2000
-- A record is overwritten in place, because some file systems write a file to the disk when it replaces another.
local RECORD_SIZE = 80

---What one worker serves. index is 0 unless its watch continues from that index.
---@class epilog.Progress
---@field index number
---@field cluster_id string?
---@field site string?
---@field is_failing boolean

---@class epilog.Reporter
---@field private options epilog.Options
---@field private endpoint epilog.Endpoint
---@field private instance epilog.Instance
---@field private read_progress fun(): epilog.Progress
---@field private build_headers fun(): table<string, string>
---@field private written_record string?
---@field private written_at number
---@field private sent_body string?
---@field private sent_at number
---@field private is_sending boolean
---@field private logged_code string?
local Reporter = {}
Reporter.__index = Reporter

---@return string
local function read_host_name()
    local name = ffi.new("char[256]")
    ffi.C.epilog_gethostname(name, 255)
    return ffi.string(name)
end

---Formats index with a hash, which differs for a torn record, and for the state of another cluster or site.
---@param index string
---@param progress epilog.Progress
---@return string
local function format_record(index, progress)
    local hash = ngx.md5(table.concat({ index, progress.cluster_id or "", progress.site or "" }, "\n"))
    local record = index .. " " .. hash
    return record .. string.rep(" ", RECORD_SIZE - #record)
end

---@private
---@param worker_id integer
---@return string?
function Reporter:get_record_path(worker_id)
    local instance = self.instance -- Containers may share the directory.
    return instance.cache_path and string.format("%s.worker-%d-%s", instance.cache_path, worker_id, instance.id)
end

---@private
---@param worker_id integer
function Reporter:write_record(worker_id)
    local progress, path = self.read_progress(), self:get_record_path(worker_id)
    local record = format_record(string.format("%.0f", progress.index), progress)
    if not path or record == self.written_record and clock.read_time() - self.written_at < REPEAT_INTERVAL_SECONDS then
        return
    end
    self.written_record, self.written_at = record, clock.read_time()
    local file = io.open(path, "r+") or io.open(path, "w")
    if file then
        file:write(record)
        file:close()
    end
end

---@private
---@param progress epilog.Progress That of the first worker.
---@return number index The lowest of all workers.
function Reporter:find_lowest_index(progress)
    local lowest = progress.index
    for worker_id = 1, ngx.worker.count() - 1 do
        local path = self:get_record_path(worker_id)
        local file = path and io.open(path)
        local record = file and file:read("*a") or ""
        if file then
            file:close()
        end
        local index = record:match("^%d+")
        lowest = math.min(lowest, index and record == format_record(index, progress) and tonumber(index) or 0)
    end
    return lowest
end

---@private
function Reporter:send_report()
    local progress = self.read_progress()
    local lacks_records = not self.instance.cache_path -- Neither other workers nor old ones can be covered.
    local body = string.format('{"output":%s,"prefix_base64":"%s","index":%.0f,"failure":"%s"}',
        json.encode(read_host_name() .. ":" .. self.instance.name), ngx.encode_base64(self.options.prefix),
        self:find_lowest_index(progress), progress.is_failing and "read" or lacks_records and "probe" or "")
    local is_repetition = body == self.sent_body or self.logged_code
    if is_repetition and clock.read_time() - self.sent_at < REPEAT_INTERVAL_SECONDS then
        return
    end
    self.sent_body, self.sent_at = body, clock.read_time()
    local socket = ngx.socket.tcp()
    local is_sent, failure = pcall(function()
        local headers = self.build_headers()
        -- The node confirms no index of another site than its own, unless the option site has chosen it.
        headers["Epilog-Site"] = not self.options.site and progress.site or nil
        headers["Epilog-File-Id"], headers["Epilog-Probed"] = self.instance.id, "true"
        headers["Epilog-Ephemeral"] = self.options.ephemeral and string.format("%.3fs", self.options.ephemeral)
        http.send_request(socket, self.endpoint, {
            method = "PUT", path = "/v1/renderers", query = {}, headers = headers, body = body,
            read_timeout_ms = REPORT_TIMEOUT_MS, tls_name = self.options.tls_name,
        })
    end)
    socket:close()
    failure = not is_sent and http.convert_failure(failure) or nil
    if failure and failure.code ~= self.logged_code then
        ngx.log(ngx.ERR, "epilog: cannot report the prefix ", self.options.prefix, " to ", self.endpoint.name,
            ", so --wait cannot confirm it: ", failure.code, ": ", failure.message)
    end
    self.logged_code = failure and failure.code
end

---Starts the reports of this worker.
---@param options epilog.Options
---@param endpoint epilog.Endpoint The site's own node.
---@param instance epilog.Instance
---@param read_progress fun(): epilog.Progress
---@param build_headers fun(): table<string, string>
function Reporter.start(options, endpoint, instance, read_progress, build_headers)
    local worker_id = ngx.worker.id()
    if not worker_id then
        return -- A helper process serves no requests.
    end
    local self = setmetatable({
        options = options, endpoint = endpoint, instance = instance, read_progress = read_progress,
        build_headers = build_headers, written_at = -math.huge, sent_at = -math.huge, is_sending = false,
    }, Reporter)
    self:start_timers(worker_id)
end

---@package
---@param worker_id integer
function Reporter:start_timers(worker_id)
    ---@param is_exiting boolean
    local function run_timer(is_exiting)
        if is_exiting or ngx.worker.exiting() then
            return -- Its successor has the same number.
        elseif worker_id > 0 then
            self:write_record(worker_id)
        elseif not self.is_sending then
            self.is_sending = true
            local is_complete, failure = pcall(self.send_report, self)
            self.is_sending = false
            assert(is_complete, failure)
        end
    end
    assert(ngx.timer.every(CHECK_INTERVAL_SECONDS, run_timer))
    assert(ngx.timer.at(0, run_timer))
end

return Reporter
