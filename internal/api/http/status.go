package http

import (
	"cmp"
	"time"
)

const (
	// defaultWaitTimeout is ten times the freshness promise.
	defaultWaitTimeout = 30 * time.Second
	// defaultVerifyTimeout lets a busy one-core site read and hash 3 GB.
	defaultVerifyTimeout = 2 * time.Minute
)

var healthy = map[string]bool{"ok": true}

func serveHealth(x *exchange) error { return x.sendResult(healthy, nil) }

func serveReadiness(x *exchange) error { return x.sendResult(healthy, x.service.CheckReady()) }

func serveStatus(x *exchange) error {
	x.setFreshness(x.service.GetFreshness())
	return x.sendResult(x.service.GetStatus(), nil)
}

func serveFleetStatus(x *exchange) error {
	return x.sendResult(x.service.GetFleetStatus(x.request.Context()))
}

func serveFleetWait(x *exchange) error {
	index, timeout := x.query.getUint("index"), cmp.Or(x.query.getTimeout(), defaultWaitTimeout)
	isNamesOnly := x.query.getBool("names_only")
	if index == 0 {
		x.query.rejectParameter("index", "a positive integer")
	}
	if x.query.err != nil {
		return x.query.err
	}
	result, err := x.service.WaitFleet(x.request.Context(), x.caller, index, timeout)
	if isNamesOnly {
		result.KeepOnlyNames()
	}
	return x.sendResult(result, err)
}

func serveFleetVerify(x *exchange) error {
	timeout := cmp.Or(x.query.getTimeout(), defaultVerifyTimeout)
	if x.query.err != nil {
		return x.query.err
	}
	return x.sendResult(x.service.VerifyFleet(x.request.Context(), x.caller, timeout))
}
