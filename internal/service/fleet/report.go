package fleet

import (
	"cmp"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	maxReportSize = 16 << 10
	// reportDictionary shrinks a report to about a quarter. That matters because the
	// transport sends up to six copies. Changing it needs a new formatVersion.
	reportDictionary = `"role":"voter","catchup":{"phase":"snapshot","done_bytes":,"total_bytes":,"bytes_per_second":,"seconds_left":` +
		`{"name":"","role":"replica","region":"","version":"","ready":true,"is_leader":false,"leader":"","term":,"history":1,` +
		`"applied_index":,"known_commit_index":,"staleness_ms":,"snapshots_installed":0,"started_at":"20Z","parents":[{"name":"` +
		`","round_trip_ms":,"loss":0.0},{"name":"}],"child_count":0,"disk":{"used_bytes":,"free_bytes":},"credentials_fingerprint":"`
	reportDictionaryID = 1
)

// The constructors fail only on invalid options.
var (
	getReportEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(reportDictionaryID,
			[]byte(reportDictionary)), zstd.WithEncoderCRC(false),
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(maxReportSize), zstd.WithLowerEncoderMem(true))
		return encoder
	})
	getReportDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderDictRaw(reportDictionaryID, []byte(reportDictionary)),
			zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxReportSize))
		return decoder
	})
)

// appendReport encodes status, which a site built after holding a poll for held.
func appendReport(response []byte, held time.Duration, status apitypes.Status) []byte {
	status.Counters = apitypes.Counters{}
	return getReportEncoder().EncodeAll(apitypes.Marshal(status), wire.AppendUvarints(response, uint64(held)))
}

func decodeReport(response *wire.Reader, sentAt time.Time) (observation, error) {
	held := time.Duration(min(response.Uvarint(), uint64(time.Since(sentAt))))
	result := observation{report: &apitypes.Status{}, reportedAt: sentAt.Add(held)}
	encoded, err := getReportDecoder().DecodeAll(response.Rest(), nil)
	return result, cmp.Or(response.Err(), err, json.Unmarshal(encoded, result.report))
}
