-- Keeps one worker's copy of a prefix current: it scans once, and then follows a watch from one endpoint to the next.
local Cache = require "epilog.cache"
local Reporter = require "epilog.reporter"
local Rules = require "epilog.rules"
local Succession = require "epilog.succession"
local clock = require "epilog.clock"
local http = require "epilog.http"

-- A node that is staler than the cluster's promise is left for another, if there is a fresh one.
local FRESHNESS_LIMIT_SECONDS = 3
-- A node that is silent for this long is left for another. A quiet watch has a line every second.
local SILENCE_TIMEOUT_MS = 3000
local SCAN_TIMEOUT_MS = 10000
-- Decoding a page keeps the worker from its requests for a few milliseconds.
local PAGE_SIZE = "5000"
-- A watch ends after this long, so that the first endpoint is tried again, and nginx frees the memory of its timer.
local FRESH_WATCH_SECONDS, STALE_WATCH_SECONDS = 60, 5
-- The delay after every endpoint has failed.
local RETRY_DELAY_SECONDS = 0.25
-- A transaction is applied without a pause, and each deleted range visits every key. Past these limits a new scan
-- replaces it, between whose pages the worker serves requests from the previous rules.
local MAX_LINE_SIZE, MAX_RANGE_COUNT = 4 * 1024 * 1024, 4
-- A series of transactions with ranges is replaced by a scan too, once it has taken this long beyond that share of the
-- worker's time. Otherwise the changes behind it would wait for every one of them.
local RANGE_BURST_SECONDS, RANGE_TIME_SHARE = 0.5, 0.1
-- A socket that has lines never makes the worker wait, so the watch pauses for its requests after this long.
local BUSY_SECONDS = 0.005
-- A node refuses a shorter one, since a single late report would end the registration.
local MIN_EPHEMERAL_SECONDS = 3
local DEFAULT_LOAD_TIMEOUT_SECONDS = 10
-- The endpoints get this share of load_timeout. The rest is for reading the cache.
local SCAN_TIME_SHARE = 0.9
-- A request to a worker that is shutting down without a successor waits this long for the changes since its watch
-- ended. Once that has failed, requests do not wait until no attempt has run for FAILURE_LIFETIME_SECONDS.
local CATCH_UP_SECONDS, FAILURE_LIFETIME_SECONDS = 5, 1
-- Another writer of the cache gets this long to add a change, before this worker replaces its file.
local CACHE_DELAY_SECONDS = 0.5
-- After these failures no watch can continue the copy.
local RESCAN_CODES = { compacted = true, history_mismatch = true, internal = true }

---@class epilog.Options
---@field prefix string
---@field endpoints string[] The site's own node first.
---@field token_file string? Read for each connection, so a replaced token takes effect.
---@field site string? Whose state to read. Required with several endpoints; the default is the endpoint's site.
---@field tls_name string? The name in the certificates of https endpoints. The default is the endpoint's host.
---@field max_staleness number? The age in seconds past which get_rules fails. By default the last rules stay in use.
---@field load_timeout number? How many seconds a request waits for a new worker's first scan. The default is 10.
---@field cache_directory string? Where the last rules are kept for the next workers.
---@field is_registered boolean? False keeps --wait from covering this nginx.
---@field ephemeral number? After this many seconds without a report, the node forgets this nginx.

local OPTION_TYPES = {
    prefix = "string", endpoints = "table", token_file = "string", site = "string", tls_name = "string",
    max_staleness = "number", load_timeout = "number", cache_directory = "string", is_registered = "boolean",
    ephemeral = "number",
}

---A state of the node that was the newest committed one at fresh_at.
---@class epilog.Barrier
---@field index number
---@field fresh_at number

---@class epilog.Subscription
---@field private options epilog.Options
---@field private endpoints epilog.Endpoint[]
---@field private rules epilog.Rules?
---@field private index number The newest index at which the prefix is as in rules, or else that of the cache.
---@field private cluster_id string? The cluster to which index belongs.
---@field private log_id string? The log to which index belongs, if a node has named it.
---@field private site string? The site whose state rules is.
---@field private fresh_at number A time at which rules was the newest committed state.
---@field private cache epilog.Cache?
---@field private instance epilog.Instance
---@field private has_unread_cache boolean
---@field private is_cache_writer boolean Set in one worker, since all would write the same.
---@field private range_reset_at number When the time spent on ranges is back within RANGE_TIME_SHARE.
---@field private needs_scan boolean
---@field private attempt integer Counts through the endpoints twice: with the freshness limit, and then without.
---@field private is_running boolean
---@field private caught_up_at number When the last successful catch-up began.
---@field private ended_at number? When the last catch-up ended. Absent before the first has begun.
---@field private loaded_at number When the scan was made that rules continues.
---@field private rewound_at number? That of the cache's header.
---@field private is_unsaved boolean Set while the cache is written with changes that no file has.
---@field private checked_at number When must_restore_cache last ran its check.
---@field private checked_index number The index of rules at checked_at.
---@field private succession epilog.Succession
---@field private copy epilog.Copy? How far a worker that is shutting down has read its successor's cache.
---@field private round_failure string? Set once every endpoint has failed in turn, to the last failure.
---@field private is_failing boolean Set from then until the next line of a watch.
---@field private failures table<string, string> The code last logged for each endpoint since it was fresh.
local Subscription = {}
Subscription.__index = Subscription

---@param options epilog.Options
---@return epilog.Subscription
function Subscription.new(options)
    for name, value in pairs(options) do
        if type(value) ~= OPTION_TYPES[name] then
            error(string.format("epilog: the option %s is a %s, expected %s", name, type(value),
                OPTION_TYPES[name] and "a " .. OPTION_TYPES[name] or "no such option"), 3)
        end
    end
    if not (options.prefix and options.endpoints and options.endpoints[1]) then
        error("epilog: the options prefix and endpoints are required", 3)
    elseif options.endpoints[2] and not options.site then
        -- A worker that starts while the first endpoint is down could not learn its site. It would serve the rollouts
        -- and overrides of another site instead, without any error.
        error("epilog: the option site is required with several endpoints", 3)
    elseif options.site and not options.site:match("^%g+$") then
        error(string.format("epilog: the option site is %q, expected a site's name", options.site), 3)
    elseif options.ephemeral and options.ephemeral < MIN_EPHEMERAL_SECONDS then
        error(string.format("epilog: the option ephemeral is %g, expected at least %d", options.ephemeral,
            MIN_EPHEMERAL_SECONDS), 3)
    end
    local endpoints = {}
    for index, text in ipairs(options.endpoints) do
        endpoints[index] = http.parse_endpoint(text) or
            error(string.format("epilog: the endpoint is %q, expected HOST:PORT or https://HOST:PORT", text), 3)
    end
    local cache, instance = Cache.open(options)
    local header = cache and cache:read_header() or {}
    return setmetatable({
        options = options, endpoints = endpoints, index = tonumber(header.index) or 0, cluster_id = header.cluster_id,
        site = header.site, fresh_at = -math.huge, needs_scan = true, attempt = 0, is_running = false, failures = {},
        cache = cache, is_cache_writer = ngx.worker.id() == 0, has_unread_cache = header.index ~= nil,
        range_reset_at = 0, instance = instance, is_failing = false, succession = Succession.new(instance),
        caught_up_at = -math.huge, loaded_at = clock.read_time(), is_unsaved = false, checked_at = -math.huge,
        checked_index = 0, rewound_at = header.rewound_at,
    }, Subscription)
end

---Returns a member that the API sends as text, or in base64 if it is not UTF-8.
---@param object table
---@param name string
---@return string?
local function decode_bytes(object, name)
    local text = object[name]
    if text then
        return text
    end
    text = object[name .. "_base64"]
    return text and ngx.decode_base64(text)
end

---@param prefix string
---@return string? end_key The first key after those with prefix, if there is one.
local function compute_prefix_end(prefix)
    local stem, last = prefix:match("^(.*)([^\255])\255*$")
    return stem and stem .. string.char(last:byte() + 1)
end

---@param ops table[]
---@return epilog.Change[]? changes Absent if a scan must replace the transaction.
---@return boolean? has_range
local function decode_changes(ops)
    local changes, range_count = {}, 0
    for index, op in ipairs(ops) do
        local key = decode_bytes(op, "key") or ""
        if op.op == "put" then
            changes[index] = { key = key, value = decode_bytes(op, "value") or "" }
        elseif op.op == "delete" then
            changes[index] = { key = key }
        elseif op.op == "delete_prefix" or op.op == "delete_range" then
            local end_key = op.op == "delete_prefix" and compute_prefix_end(key) or decode_bytes(op, "end")
            changes[index] = { key = key, is_range = true, end_key = end_key ~= "" and end_key or nil }
            range_count = range_count + 1
        else
            return nil
        end
    end
    return range_count <= MAX_RANGE_COUNT and changes or nil, range_count > 0
end

---@private
---@return table<string, string>
function Subscription:build_headers()
    -- "?" makes the endpoint name its own site, so that a change of that site causes a new scan.
    local headers = {
        ["Epilog-Site"] = self.options.site or "?", ["Epilog-Cluster"] = self.cluster_id,
        ["Epilog-Log-Id"] = self.log_id or "?",
    }
    if self.options.token_file then
        local file, message = io.open(self.options.token_file)
        local token = file and (file:read("*a") or ""):gsub("^\239\187\191", ""):match("^%s*(%g+)%s*$")
        if file then
            file:close()
        end
        headers.Authorization = "Bearer " .. (token or error({
            code = "unauthenticated", message = message or self.options.token_file .. " does not hold one token",
        }))
    end
    return headers
end

---Replaces the rules with a scan. query selects the state, and the cursor keeps every page at it.
---@private
---@param socket epilog.Socket
---@param endpoint epilog.Endpoint
---@param query table<string, string?>
function Subscription:scan_prefix(socket, endpoint, query)
    local request = {
        path = "/v1/scan", query = query, headers = self:build_headers(), read_timeout_ms = SCAN_TIMEOUT_MS,
        tls_name = self.options.tls_name,
    }
    if not self.rules and (query.max_staleness or self.has_unread_cache) then
        -- Requests wait for this scan. A slow node gets the longer timeout once there is nothing else to try.
        request.read_timeout_ms, query.timeout = SILENCE_TIMEOUT_MS, "1s"
    end
    -- Unlike the header, the parameter refuses a misspelled name, but also a former one. A name under which this
    -- worker or an earlier one has loaded rules is not misspelled.
    query.site = self.index == 0 and self.options.site or nil
    local started_at, rules, first_headers = clock.read_time(), nil, nil
    repeat
        request.query.prefix, request.query.limit = self.options.prefix, PAGE_SIZE
        local headers = http.send_request(socket, endpoint, request)
        local page = http.decode_object(http.require_result(socket:receive("*a")))
        socket:close()
        rules, first_headers = rules or Rules.new(self.options.prefix, page.index), first_headers or headers
        for _, item in ipairs(page.items) do
            rules:load_value(decode_bytes(item, "key") or "", decode_bytes(item, "value") or "")
        end
        request.query = { cursor = page.cursor }
    until not page.cursor
    self.rewound_at = rules.index < self.index and clock.read_time() or self.rewound_at
    self.rules, self.index, self.needs_scan, self.range_reset_at = rules, rules.index, false, 0
    local requested_site = request.headers["Epilog-Site"]
    self.cluster_id, self.log_id = first_headers["epilog-cluster"], first_headers["epilog-log-id"]
    self.site = first_headers["epilog-site"] or requested_site ~= "?" and requested_site or nil
    self.fresh_at = started_at - (tonumber(first_headers["epilog-staleness-ms"]) or math.huge) / 1000
    self.loaded_at = clock.read_time()
    self:save_cache(true)
end

---@private
---@param is_unsaved boolean The file lacks changes, so no index is reported meanwhile; see epilog.succession.
function Subscription:save_cache(is_unsaved)
    local cache = self.cache
    if cache and self.is_cache_writer and not ngx.worker.exiting() then
        self.is_unsaved = is_unsaved
        cache:save_rules(self.rules, self.cluster_id, self.site, self.rewound_at)
        cache:record_freshness(self.fresh_at)
        self.is_unsaved = false
        if not ngx.worker.exiting() then
            self.succession:announce_cache(self.options.is_registered ~= false and not cache:is_current())
        end
    end
end

---Returns the newest index of this worker that old workers and new ones find in the cache's file.
---
---Another first worker can replace that file: the previous one in its last moment, that of another nginx binary, or
---that of a container with the same volume. It can end without notice, and two that each required their own file would
---keep replacing it. So only the content counts, whichever worker has written it.
---@private
---@return number
function Subscription:read_cached_index()
    if not (self.cache and self.cache:is_displaced()) then
        return self.index
    end
    local header = self.cache:read_header()
    if not header or header.cluster_id ~= self.cluster_id or header.site ~= self.site or
        (header.rewound_at or -math.huge) < (self.rewound_at or -math.huge) then
        return 0 -- Its indexes may be those of another log.
    end
    local index = tonumber(header.index) or 0
    return index >= self.rules.index and self.index or index
end

---Reports whether the cache's file still lacks a change that this worker had CACHE_DELAY_SECONDS ago.
---@private
---@return boolean
function Subscription:must_restore_cache()
    if clock.read_time() - self.checked_at < CACHE_DELAY_SECONDS then
        return false
    end
    local expected_index = math.min(self.checked_index, self.rules.index)
    self.checked_index, self.checked_at = self.rules.index, clock.read_time()
    return self:read_cached_index() < expected_index
end

---Gives a worker without rules those of its predecessors. They are as old as nginx's outage, and even a stale endpoint
---has none that are older. So this waits until every endpoint has failed twice, or the requests would fail otherwise.
---@private
function Subscription:fall_back_to_cache()
    if self.rules or not (self.cache and self.has_unread_cache) then
        return
    end
    local rules, fresh_at = self.cache:load_rules(self.options.prefix)
    self.has_unread_cache = false
    if not self.rules then -- A scan may have ended meanwhile.
        self.rules, self.fresh_at = rules, fresh_at
    end
end

---Scans a state that is not older than the rules in use, or those of the previous workers.
---@private
---@param socket epilog.Socket
---@param endpoint epilog.Endpoint
---@param max_staleness string?
function Subscription:load_rules(socket, endpoint, max_staleness)
    local min_index = self.index > 0 and string.format("%.0f", self.index) or nil
    local is_loaded, failure = pcall(self.scan_prefix, self, socket, endpoint,
        { min_index = min_index, max_staleness = max_staleness })
    if is_loaded then
        return
    elseif type(failure) ~= "table" or failure.code ~= "history_mismatch" and failure.code ~= "index_not_reached" then
        error(failure, 0)
    end
    -- The node is behind, or the cluster was restored or replaced. A state that the leader confirms is right in both.
    socket:close()
    self:scan_prefix(socket, endpoint, { consistency = "linearizable" })
end

---@param headers table<string, string> Those of the answer to a request.
---@param sent_at number
---@return epilog.Barrier?
local function build_barrier(headers, sent_at)
    local index, staleness_ms = tonumber(headers["epilog-index"]), tonumber(headers["epilog-staleness-ms"])
    return index and staleness_ms and { index = index, fresh_at = sent_at - staleness_ms / 1000 }
end

---Asks endpoint for its current index, beside the watch.
---
---A line of the watch does not tell how long it has waited in the node, the network or the socket. So the rules count
---as fresh only once the watch has passed an index that the node has named in the answer to a request of known time.
---@private
---@param endpoint epilog.Endpoint
---@return epilog.Barrier?
function Subscription:fetch_barrier(endpoint)
    local socket, sent_at = ngx.socket.tcp(), clock.read_time()
    local is_answered, headers = pcall(http.send_request, socket, endpoint, {
        method = "HEAD", path = "/v1/watch", query = { prefix = self.options.prefix }, headers = self:build_headers(),
        read_timeout_ms = SILENCE_TIMEOUT_MS, tls_name = self.options.tls_name,
    })
    socket:close()
    if not is_answered or headers["epilog-cluster"] ~= self.cluster_id then
        return nil
    end
    return build_barrier(headers, sent_at)
end

---Advances fresh_at with the barriers that the watch has passed, and requests another if one is due.
---@private
---@param endpoint epilog.Endpoint
---@param barriers { requested_at: number, [integer]: epilog.Barrier }
function Subscription:track_freshness(endpoint, barriers)
    -- A line comes each second, and a fresh node can be FRESHNESS_LIMIT_SECONDS behind. A quarter of the rest is spent.
    local interval = (self.options.max_staleness - FRESHNESS_LIMIT_SECONDS - 1) / 4
    if clock.read_time() - barriers.requested_at >= math.max(interval, 0.5) then
        barriers[#barriers + 1], barriers.requested_at = self:fetch_barrier(endpoint), clock.read_time()
    end
    while barriers[1] and barriers[1].index <= self.index do
        self.fresh_at = math.max(self.fresh_at, table.remove(barriers, 1).fresh_at)
        if self.cache then
            self.cache:record_freshness(self.fresh_at)
        end
    end
end

---Applies transactions until the watch has lasted its time, or a scan is needed.
---@private
---@param socket epilog.Socket
---@param endpoint epilog.Endpoint
---@param max_staleness string?
function Subscription:follow_watch(socket, endpoint, max_staleness)
    local sent_at, loaded_at = clock.read_time(), self.loaded_at
    local headers = http.send_request(socket, endpoint, {
        path = "/v1/watch", headers = self:build_headers(), read_timeout_ms = SILENCE_TIMEOUT_MS,
        query = {
            prefix = self.options.prefix, from_index = string.format("%.0f", self.index + 1),
            max_staleness = max_staleness,
        },
        tls_name = self.options.tls_name,
    })
    -- A node of a release without rules for single sites names none.
    local site = headers["epilog-site"] or self.site
    self.site = self.site or site
    self.needs_scan = headers["epilog-cluster"] ~= self.cluster_id or site ~= self.site
    local deadline = clock.read_time() + (max_staleness and FRESH_WATCH_SECONDS or STALE_WATCH_SECONDS)
    local barriers, busy_seconds = { requested_at = -math.huge }, 0
    if self.cache and not self.cache:is_current() and not self.needs_scan then
        self:save_cache(true)
    end
    local node_index = tonumber(headers["epilog-index"]) or 0
    while not self.needs_scan and clock.read_time() < deadline and
        not (ngx.worker.exiting() and self.index >= node_index) do
        -- A line that the connection has cut short is returned as an error, so no part of it is applied.
        local line = http.require_result(socket:receive("*l"))
        if self.loaded_at ~= loaded_at then
            return -- A successor's cache has replaced the rules, maybe by those of another cluster or site.
        end
        local received_at = clock.read_time()
        self.needs_scan = #line > MAX_LINE_SIZE or not self:apply_event(http.decode_object(line))
        busy_seconds = busy_seconds + clock.read_time() - received_at
        if self:must_restore_cache() then
            self:save_cache(true)
        end
        if max_staleness then
            self.failures[endpoint.name] = nil
        end
        if self.options.max_staleness and not ngx.worker.exiting() then
            self:track_freshness(endpoint, barriers)
        end
        if self.cache and self.cache:is_full() then
            self:save_cache(false)
        elseif busy_seconds >= BUSY_SECONDS then
            ngx.sleep(busy_seconds / 4)
            busy_seconds = 0
        end
    end
    local barrier = build_barrier(headers, sent_at)
    if barrier and barrier.index <= self.index and not self.needs_scan then
        self.fresh_at = math.max(self.fresh_at, barrier.fresh_at)
    end
end

---@private
---@param event table
---@return boolean is_applied
function Subscription:apply_event(event)
    if event.ops and event.index > self.index then
        local started_at, previous = clock.read_time(), self.rules --[[@as epilog.Rules]]
        local changes, has_range = decode_changes(event.ops)
        if not changes or has_range and self.range_reset_at - started_at > RANGE_BURST_SECONDS / RANGE_TIME_SHARE then
            return false
        end
        self.rules = previous:apply_transaction(event.index, changes)
        if has_range then
            local seconds = clock.read_time() - started_at
            self.range_reset_at = math.max(self.range_reset_at, started_at) + seconds / RANGE_TIME_SHARE
        end
        if self.cache and self.cache:is_current() then
            self.cache:append_transaction(event.index, has_range and previous:list_next_changes() or changes)
        end
    end
    if event.index > self.index then
        self.log_id = event.log_id
    end
    self.index, self.is_failing = math.max(self.index, event.index), false
    return true
end

---Follows one endpoint until it fails or its watch ends.
---@private
---@return boolean can_continue False once every endpoint has failed.
---@return boolean? has_ended The watch has ended without a failure.
function Subscription:run_attempt()
    local count = #self.endpoints
    local endpoint, socket = self.endpoints[self.attempt % count + 1], ngx.socket.tcp()
    local max_staleness = self.attempt < count and FRESHNESS_LIMIT_SECONDS .. "s" or nil
    local is_complete, failure = pcall(function()
        if self.needs_scan then
            self:load_rules(socket, endpoint, max_staleness)
        end
        self:follow_watch(socket, endpoint, max_staleness)
    end)
    socket:close()
    if is_complete then
        -- In a worker that is shutting down, a lookup waits for the next watch. So it stays at the endpoint that works.
        self.attempt = ngx.worker.exiting() and self.attempt % count or 0
        return true, true
    end
    failure = http.convert_failure(failure)
    self.needs_scan = self.needs_scan or RESCAN_CODES[failure.code] == true
    local description = string.format("%s: %s: %s", endpoint.name, failure.code, failure.message)
    if self.failures[endpoint.name] ~= failure.code then
        self.failures[endpoint.name] = failure.code
        ngx.log(ngx.ERR, "epilog: cannot follow the prefix ", self.options.prefix, " at ", description)
    end
    self.attempt = (self.attempt + 1) % (2 * count)
    if self.attempt > 0 then
        return true
    end
    self:fall_back_to_cache()
    self.round_failure, self.is_failing = description, true
    return false
end

function Subscription:start()
    ---@param is_exiting boolean
    local function run_timer(is_exiting)
        if is_exiting or self.is_running or ngx.worker.exiting() then
            return
        end
        self.is_running = true
        local is_complete, can_continue = pcall(self.run_attempt, self)
        self.is_running = false
        if is_complete and can_continue then
            ngx.timer.at(0, run_timer)
        end
    end
    if self.is_cache_writer then
        self.succession:announce_start()
        -- nginx runs every timer once more when the worker starts to shut down.
        assert(ngx.timer.every(FRESH_WATCH_SECONDS, function(is_exiting)
            if is_exiting then
                self.succession:announce_exit()
            end
        end))
    end
    -- The periodic timer ends each delay, and also replaces a timer that nginx has dropped at one of its limits.
    assert(ngx.timer.every(RETRY_DELAY_SECONDS, run_timer))
    assert(ngx.timer.at(0, run_timer))
    if self.options.is_registered ~= false then
        Reporter.start(self.options, self.endpoints[1], self.instance, function()
            local index = (self.needs_scan or self.is_unsaved) and 0 or self:read_cached_index()
            if self.is_cache_writer and self.cache and index > 0 then
                self.succession:announce_cache(not self.cache:is_current())
            end
            return { index = index, cluster_id = self.cluster_id, site = self.site, is_failing = self.is_failing }
        end, function() return self:build_headers() end)
    end
    if self.has_unread_cache then
        assert(ngx.timer.at(SCAN_TIME_SHARE * (self.options.load_timeout or DEFAULT_LOAD_TIMEOUT_SECONDS),
            function(is_exiting)
                if not is_exiting then
                    self:fall_back_to_cache()
                end
            end))
    end
end

---Takes the changes from the cache of the current workers; see epilog.succession.
---@private
---@return boolean is_covered The rules have every change that --wait has confirmed, and a successor keeps it so.
---@return boolean has_gap --wait can have confirmed changes that no cache has.
function Subscription:follow_successor()
    local announcement = self.succession:read_announcement()
    local own_path, rules = self.instance.cache_path, self.rules --[[@as epilog.Rules]]
    local path = announcement and announcement.cache_path
    local copy = {
        rules = rules, index = self.needs_scan and rules.index or self.index, cluster_id = self.cluster_id,
        site = self.site, loaded_at = self.loaded_at, fresh_at = self.fresh_at,
        offsets = self.copy and self.copy.rules == rules and self.copy.offsets or {},
    }
    if own_path and own_path ~= path then
        Cache.advance_copy(own_path, copy) -- The workers of an earlier reload may have written it.
    end
    local is_read = path and Cache.advance_copy(path, copy)
    if copy.rules ~= rules then
        self.rules, self.index, self.cluster_id, self.site = copy.rules, copy.index, copy.cluster_id, copy.site
        self.log_id = nil
    end
    self.copy, self.loaded_at, self.fresh_at = copy, copy.loaded_at, copy.fresh_at
    if not announcement or announcement.has_gap then
        return false, announcement ~= nil
    end
    return is_read == true and not self.succession:has_exited(announcement), false
end

---Waits until the rules are as new as an endpoint's were at this call, in a worker that is shutting down.
---
---Such a worker cannot keep its watch, because nginx would then never end it. So the lookup starts a short one, in a
---timer, which no client can abort.
---@private
---@return boolean is_current False if the endpoints fail, or the phase cannot wait.
function Subscription:catch_up()
    if self.is_running and not self.ended_at then
        return not self.is_failing -- The worker's own watch lasts until its next line.
    end
    local function run_timer()
        local started_at = clock.read_time()
        repeat
            local is_complete, can_continue, has_ended = pcall(self.run_attempt, self)
            if is_complete and has_ended and not self.needs_scan then
                self.caught_up_at = started_at
            end
        until self.caught_up_at == started_at or not (is_complete and can_continue) or
            clock.read_time() - started_at > CATCH_UP_SECONDS
        self.is_running, self.is_failing, self.ended_at = false, self.caught_up_at ~= started_at, clock.read_time()
    end
    local called_at = clock.read_time()
    self.ended_at = self.ended_at or -math.huge
    -- Only a failure of a moment ago shows that the wait would be in vain.
    self.is_failing = self.is_failing and (self.is_running or called_at - self.ended_at < FAILURE_LIFETIME_SECONDS)
    repeat
        self.is_running = self.is_running or ngx.timer.at(0, run_timer) ~= nil
    until self.is_failing or not pcall(ngx.sleep, 0.001) or self.caught_up_at >= called_at or
        clock.read_time() - called_at > CATCH_UP_SECONDS
    return self.caught_up_at >= called_at
end

---@private
---@return boolean
function Subscription:is_too_stale()
    return clock.read_time() - self.fresh_at > (self.options.max_staleness or math.huge)
end

---Gives a worker that is shutting down every change that --wait has confirmed, or raises an error.
---@private
function Subscription:update_old_worker()
    self.cache = nil -- It is its successor's.
    local is_covered, has_gap = self:follow_successor()
    if is_covered and not self:is_too_stale() then
        return
    elseif not self:catch_up() and (has_gap or not is_covered and Succession.has_worker_of_another_user()) then
        error(string.format("epilog: the prefix %q may lack confirmed changes: this worker is shutting down, cannot " ..
            "ask a node, and its successor cannot write the cache or has another user", self.options.prefix))
    end
    self:follow_successor() -- A scan of an endpoint that is behind may have replaced the rules.
end

---@return epilog.Rules
function Subscription:get_rules()
    local options = self.options
    if self.rules and ngx.worker.exiting() then
        self:update_old_worker()
    elseif not self.rules then
        local deadline = clock.read_time() + (options.load_timeout or DEFAULT_LOAD_TIMEOUT_SECONDS)
        while not self.rules and not self.round_failure and clock.read_time() < deadline do
            ngx.sleep(0.01)
        end
    end
    if not self.rules then
        error(string.format("epilog: the prefix %q is not loaded: %s", options.prefix,
            self.round_failure or "load_timeout has passed"))
    elseif self:is_too_stale() then
        error(string.format("epilog: the prefix %q may be %.1f s old, over the max_staleness of %g s", options.prefix,
            clock.read_time() - self.fresh_at, options.max_staleness))
    end
    return self.rules
end

return Subscription
