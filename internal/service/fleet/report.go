package fleet

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// maxListLength bounds each list of a report, and with it the memory of decoding one.
const maxListLength = 256

// codeReport defines the wire format of a report: these fields, in this order. Add a
// field only at the end of this function. A decoder ignores the fields that it does
// not know and leaves the missing ones zero, so nodes of two releases can poll each other.
func codeReport(c *codec, s *apitypes.Status) {
	codeTexts(c, &s.Name, &s.Role, &s.Region, &s.Version, &s.NotReadyReason, &s.Leader, &s.CredentialsFingerprint,
		&s.CutOffCause, &s.Disk.Error)
	codeFlags(c, &s.Ready, &s.IsLeader, &s.IsVoting)
	codeIntegers(c, &s.Term, &s.History, &s.AppliedIndex, &s.KnownCommitIndex, &s.SnapshotsInstalled)
	codeIntegers(c, &s.CutOffMs, &s.Disk.UsedBytes, &s.Disk.FreeBytes)
	codeIntegers(c, &s.ChildCount, &s.VoterCount)
	codeOptional(c, &s.StalenessMs, func(bound *int64) { codeIntegers(c, bound) })
	codeOptional(c, &s.StalenessEstimateMs, func(estimate *int64) { codeIntegers(c, estimate) })
	codeTime(c, &s.StartedAt)
	codeList(c, &s.Parents, func(parent *apitypes.Parent) {
		codeTexts(c, &parent.Name, &parent.Region)
		codeDecimals(c, &parent.RoundTripMs, &parent.Loss)
	})
	codeOptional(c, &s.Catchup, func(transfer *apitypes.Catchup) {
		codeTexts(c, &transfer.Phase)
		codeIntegers(c, &transfer.DoneBytes, &transfer.TotalBytes, &transfer.BytesPerSecond)
		codeDecimals(c, &transfer.SecondsLeft)
	})
	codeList(c, &s.Alarms, func(alarm *string) { codeTexts(c, alarm) })
	codeList(c, &s.Renderers, func(renderer *apitypes.Renderer) {
		codeTexts(c, &renderer.Output)
		codeTexts(c, &renderer.Prefix)
		codeTexts(c, &renderer.Failure)
		codeIntegers(c, &renderer.Index)
		codeIntegers(c, &renderer.FailingForMs)
		codeFlags(c, &renderer.Once)
	})
	codeOptional(c, &s.Admission, func(admission *apitypes.Admission) {
		codeDecimals(c, &admission.WriteLimit, &admission.StagingLimit)
		codeTexts(c, &admission.SlowestSite)
		codeIntegers(c, &admission.QueueDelayMs)
		codeFlags(c, &admission.IsLimiting)
	})
	codeIntegers(c, &s.LogFormat)
	codeIntegers(c, &s.KnownHistory)
	codeFlags(c, &s.RenderersIncomplete)
	for i := range min(len(s.Renderers), maxListLength) {
		codeFlags(c, &s.Renderers[i].IsProbed)
	}
	codeTexts(c, &s.EncodedFollowers)
	codeList(c, &s.Prefixes, func(prefix *string) { codeTexts(c, prefix) })
	if s.Admission != nil {
		codeIntegers(c, &s.Admission.StagedBytes, &s.Admission.StagingBytes)
	}
	codeOptional(c, &s.Link, func(link *apitypes.Link) {
		codeIntegers(c, &link.ReceiveBytesPerSecond, &link.LogBytesPerSecond, &link.LosingForMs)
		codeDecimals(c, &link.Loss)
		codeFlags(c, &link.IsPushSuspended)
	})
	codeTexts(c, &s.Site)
	for i := range min(len(s.Renderers), maxListLength) {
		codeTexts(c, &s.Renderers[i].Site)
	}
	for i := range min(len(s.Renderers), maxListLength) {
		codeIntegers(c, &s.Renderers[i].Ephemeral)
	}
	for i := range min(len(s.Renderers), maxListLength) {
		codeIntegers(c, &s.Renderers[i].ReadbackAge)
	}
}

// appendReport encodes status, which a site built after holding a poll for held.
func appendReport(response []byte, held time.Duration, status apitypes.Status) []byte {
	encoder := &codec{output: wire.AppendUvarints(response, uint64(held))}
	codeReport(encoder, &status)
	return encoder.output
}

func decodeReport(response *wire.Reader, sentAt time.Time) (observation, error) {
	held := time.Duration(min(response.Uvarint(), uint64(time.Since(sentAt))))
	result := observation{report: &apitypes.Status{}, reportedAt: sentAt.Add(held)}
	codeReport(&codec{input: response}, result.report)
	return result, response.Err()
}

// codec reads values from input if that is set, and otherwise appends them to output.
type codec struct {
	input  *wire.Reader
	output []byte
}

func codeIntegers[T int | ~int64 | uint64](c *codec, values ...*T) {
	for _, value := range values {
		if c.input == nil {
			c.output = binary.AppendUvarint(c.output, uint64(*value))
		} else if c.input.Len() > 0 {
			*value = T(c.input.Uvarint())
		}
	}
}

func codeTexts[T ~string | ~[]byte](c *codec, values ...*T) {
	for _, value := range values {
		if c.input == nil {
			c.output = wire.AppendBytes(c.output, string(*value))
		} else if c.input.Len() > 0 {
			*value = T(c.input.Text())
		}
	}
}

func codeFlags(c *codec, values ...*bool) {
	for _, value := range values {
		if c.input == nil {
			c.output = wire.AppendBool(c.output, *value)
		} else if c.input.Len() > 0 {
			*value = c.input.Bool()
		}
	}
}

// codeDecimals keeps three decimal places. No decoded value is infinite, which JSON could not hold.
func codeDecimals(c *codec, values ...*float64) {
	for _, value := range values {
		thousandths := int64(math.Round(*value * 1000))
		codeIntegers(c, &thousandths)
		if c.input != nil {
			*value = float64(thousandths) / 1000
		}
	}
}

// codeTime keeps nanoseconds since 1970, which limits a decoded time to years that JSON can hold.
func codeTime(c *codec, value *time.Time) {
	var nanoseconds int64
	if !value.IsZero() {
		nanoseconds = value.UnixNano()
	}
	codeIntegers(c, &nanoseconds)
	if c.input != nil && nanoseconds != 0 {
		*value = time.Unix(0, nanoseconds).UTC()
	}
}

func codeOptional[T any](c *codec, value **T, codeValue func(*T)) {
	isPresent := *value != nil
	codeFlags(c, &isPresent)
	if !isPresent {
		return
	}
	if c.input != nil {
		*value = new(T)
	}
	codeValue(*value)
}

func codeList[T any](c *codec, list *[]T, codeElement func(*T)) {
	length := uint64(min(len(*list), maxListLength))
	codeIntegers(c, &length)
	if length > maxListLength {
		c.input.Failf("a list of a report has %d elements, over the limit of %d", length, maxListLength)
		return
	}
	if c.input != nil && length > 0 {
		*list = make([]T, length)
	}
	for i := range length {
		codeElement(&(*list)[i])
	}
}
