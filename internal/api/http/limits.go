package http

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

func serveLimits(x *exchange) error {
	read, err := x.openRange(kv.Range{})
	if err != nil {
		return err
	}
	defer read.Release()
	return x.sendResult(read.GetLimits())
}

func serveSetLimits(x *exchange, change system.GuaranteedRate) error {
	return x.sendIndex(x.service.SetGuaranteedRate(x.request.Context(), x.caller, change))
}
