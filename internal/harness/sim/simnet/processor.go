package simnet

import "time"

// socketBufferSize is how many bytes wait for a host that is busy or paused.
const socketBufferSize = 4 << 20

// Costs is the CPU time that a host spends on its network. The zero value is free.
type Costs struct {
	// WakeUp is charged for an event that finds the host idle.
	SendPacket, ReceivePacket, WakeUp time.Duration
}

// thread is a queue of work that runs in order.
type thread struct {
	tasks []func()
	// usedTime orders the threads: the one that has had the least runs next.
	usedTime time.Duration
}

// The threads of a host.
const (
	timerThread = iota
	socketThread
	workerThread
	threadCount
)

// processor is one core, which its threads share equally. A task has its effects at once,
// except that packets leave only when their cost has been paid, and then occupies the core.
type processor struct {
	threads [threadCount]thread
	// running is the thread of the current or latest task.
	running int
	// freeAt is when the core has paid for its tasks so far, or resumes from a pause.
	freeAt        time.Duration
	isScheduled   bool
	bufferedBytes int
}

// chargeTime occupies the core for cost, scaled by the host's Slowdown.
func (h *Host) chargeTime(cost time.Duration) {
	if cost == 0 {
		return
	}
	cost = time.Duration(float64(cost) * h.Slowdown)
	h.freeAt = max(h.freeAt, h.network.now) + cost
	h.threads[h.running].usedTime += cost
	h.BusyTime += cost
}

// runTask runs task on a thread, at once if the core is free.
func (h *Host) runTask(threadIndex int, task func()) {
	t := &h.threads[threadIndex]
	if len(t.tasks) == 0 {
		// A thread earns no credit while it sleeps.
		t.usedTime = max(t.usedTime, h.threads[h.running].usedTime)
	}
	if !h.isScheduled && h.freeAt <= h.network.now {
		h.running = threadIndex
		h.chargeTime(h.Costs.WakeUp)
		task()
		return
	}
	t.tasks = append(t.tasks, task)
	if !h.isScheduled {
		h.isScheduled = true
		h.network.ScheduleAt(h.freeAt, h.runQueuedTasks)
	}
}

func (h *Host) runQueuedTasks() {
	for h.freeAt <= h.network.now {
		var next *thread
		for i := range h.threads {
			if t := &h.threads[i]; len(t.tasks) > 0 && (next == nil || t.usedTime < next.usedTime) {
				next, h.running = t, i
			}
		}
		if next == nil {
			h.isScheduled = false
			return
		}
		task := next.tasks[0]
		next.tasks[0], next.tasks = nil, next.tasks[1:]
		task()
	}
	h.network.ScheduleAt(h.freeAt, h.runQueuedTasks)
}

func (h *Host) deliverPacket(from *Host, payload []byte) {
	if h.Receive == nil || h.bufferedBytes >= socketBufferSize {
		return
	}
	h.bufferedBytes += len(payload)
	h.runTask(socketThread, func() {
		h.bufferedBytes -= len(payload)
		if h.Receive != nil {
			h.chargeTime(h.Costs.ReceivePacket)
			h.Receive(from, payload)
		}
	})
}

// Pause stops the host's process for duration: datagrams wait in its socket
// buffer, and the functions of Host.ScheduleAt are deferred.
func (h *Host) Pause(duration time.Duration) { h.freeAt = max(h.freeAt, h.network.now+duration) }

// ScheduleAt runs run at the given time or, if the host is busy or paused then, later.
func (h *Host) ScheduleAt(at time.Duration, run func()) {
	h.network.ScheduleAt(at, func() { h.runTask(timerThread, run) })
}

// Compute calls onDone after the host has spent cost beside its other work. Calls complete
// in order only if each follows the completion of the previous one.
func (h *Host) Compute(cost time.Duration, onDone func()) {
	const timeSlice = time.Millisecond
	h.runTask(workerThread, func() {
		if cost <= 0 {
			onDone()
			return
		}
		h.chargeTime(min(cost, timeSlice))
		h.Compute(cost-timeSlice, onDone)
	})
}
