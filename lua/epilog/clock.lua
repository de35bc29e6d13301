-- Measures durations. ngx.now() is the wall clock, which can step in either direction.
local ffi = require "ffi"

-- The names are this module's own, because a second declaration of a struct is an error.
ffi.cdef [[
typedef struct { long seconds; long nanoseconds; } epilog_timespec;
int epilog_clock_gettime(int clock, epilog_timespec *time) __asm__("clock_gettime");
]]

-- CLOCK_BOOTTIME on Linux, which also counts a suspension, and CLOCK_MONOTONIC elsewhere.
local CLOCK_ID = ({ Linux = 7, OSX = 6 })[ffi.os] or 4

local time = ffi.new("epilog_timespec") --[[@as { seconds: integer, nanoseconds: integer }]]

local clock = {}

---@return number seconds Since the host's start. All processes of the host read the same clock.
function clock.read_time()
    assert(ffi.C.epilog_clock_gettime(CLOCK_ID, time) == 0, "epilog: clock_gettime failed")
    return tonumber(time.seconds) + tonumber(time.nanoseconds) / 1e9
end

---@return string? boot_id Equal for two results of read_time only if they are comparable.
function clock.read_boot_id()
    local file = io.open("/proc/sys/kernel/random/boot_id")
    if not file then
        return nil
    end
    local boot_id = file:read("*l")
    file:close()
    return boot_id
end

return clock
