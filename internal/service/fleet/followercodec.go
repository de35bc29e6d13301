package fleet

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

const (
	// maxEntrySize holds a follower with 128 renderers of ordinary names, and a scope of 256 prefixes.
	maxEntrySize = 64 << 10
	// maxFollowersSize holds registry.MaxFollowerCount entries with dozens of renderers each.
	maxFollowersSize = 16 << 20
	// untrackedOutput names a renderer that stands for those which exceed maxEntrySize.
	untrackedOutput = "untracked-files"
)

// codeFollower defines the wire format of an entry, which can grow as that of codeReport does. Times are ages at now.
func codeFollower(c *codec, f *registry.Follower, now time.Time) {
	timeout, uptime, silence := int64(f.Timeout), int64(now.Sub(f.StartedAt)), int64(now.Sub(f.HeardAt))
	codeTexts(c, &f.Site, &f.Name)
	codeIntegers(c, &f.Instance)
	codeIntegers(c, &timeout, &uptime, &silence)
	codeFlags(c, &f.HasLeft, &f.IsLoaded, &f.HasTwin)
	var report []byte
	if c.input == nil {
		encoder := &codec{}
		codeReport(encoder, new(*f.Report)) // The copy is for codeReport, which takes the addresses of its fields.
		report = encoder.output
	}
	codeTexts(c, &report)
	codeList(c, &f.Digests, func(digest *registry.Digest) {
		codeIntegers(c, &digest.RequestID, &digest.KeyCount)
		codeTexts(c, &digest.Hash, &digest.Failure)
		codeList(c, &digest.Prefixes, func(prefix *string) { codeTexts(c, prefix) })
	})
	var serverAge int64
	if f.ServerID != 0 {
		serverAge = int64(now.Sub(f.ServerCreatedAt))
	}
	codeIntegers(c, &f.ServerID)
	codeIntegers(c, &serverAge)
	codeFlags(c, &f.HasStopped, &f.IsPredecessor)
	codeIntegers(c, &f.Revision)
	codeList(c, &f.Twins, func(instance *uint64) { codeIntegers(c, instance) })
	codeList(c, &f.EarlierStarts, func(start *registry.EarlierStart) {
		codeIntegers(c, &start.Instance)
		codeIntegers(c, &start.Lead)
	})
	codeTexts(c, &f.EncodedFiles)
	if c.input == nil {
		return
	} else if f.ServerID != 0 {
		f.ServerCreatedAt = now.Add(-time.Duration(max(serverAge, 0)))
	}
	f.Timeout, f.Report = time.Duration(timeout), &apitypes.Status{}
	f.StartedAt, f.HeardAt = now.Add(-time.Duration(max(uptime, 0))), now.Add(-time.Duration(max(silence, 0)))
	reportReader := wire.NewReader(report)
	if codeReport(&codec{input: reportReader}, f.Report); reportReader.Err() != nil {
		c.input.Failf("report of follower %.128q: %v", f.Name, reportReader.Err())
	}
	f.Report.EncodedFollowers = nil // The list is flat.
}

// EncodeFollowers returns nil for no entry. The entries of one site differ in little, so it compresses them.
func EncodeFollowers(followers []registry.Follower, now time.Time) []byte {
	if len(followers) == 0 {
		return nil
	}
	return wire.Compress(wire.AppendList(nil, followers, func(buffer []byte, entry *registry.Follower) []byte {
		encoder := &codec{}
		if codeFollower(encoder, entry, now); len(encoder.output) > maxEntrySize && len(entry.EncodedFiles) > 0 {
			encoder.output = nil
			codeFollower(encoder, dropFileNames(*entry), now)
		}
		if len(encoder.output) > maxEntrySize {
			encoder.output = nil
			codeFollower(encoder, shrinkEntry(*entry), now)
		}
		return wire.AppendBytes(buffer, encoder.output)
	}))
}

// dropFileNames replaces the EncodedFiles of entry by one file of every key for each site. Waits use only the report,
// and so are unaffected. A successor with a new data directory recovers those files, which fail its waits.
func dropFileNames(entry registry.Follower) *registry.Follower {
	var files []registry.RenderedFile
	sites := map[string]bool{}
	for _, renderer := range entry.Report.Renderers {
		sites[renderer.Site] = true
	}
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		files = append(files, registry.RenderedFile{Output: untrackedOutput, Site: site})
	}
	entry.EncodedFiles = registry.EncodeFiles(files)
	return &entry
}

// shrinkEntry replaces the lists of entry by one failed renderer of every key, so it fails a wait that they might.
func shrinkEntry(entry registry.Follower) *registry.Follower {
	report := *entry.Report
	report.Renderers = []apitypes.Renderer{{Output: untrackedOutput, Failure: apitypes.RenderLimit}}
	report.Alarms = []string{fmt.Sprintf("its report exceeds %d bytes", maxEntrySize)}
	entry.Report, entry.Digests, entry.EncodedFiles, report.Prefixes = &report, nil, nil, nil
	return &entry
}

// DecodeFollowers reverses EncodeFollowers, which was called at about encodedAt.
func DecodeFollowers(encoded []byte, encodedAt time.Time) ([]registry.Follower, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	plain, err := wire.Decompress(nil, encoded, maxFollowersSize)
	if err != nil {
		return nil, fmt.Errorf("decompress the followers: %w", err)
	}
	reader := wire.NewReader(plain)
	count := reader.Count(1)
	if count > registry.MaxFollowerCount+1 {
		return nil, fmt.Errorf("the list has %d followers, over the limit of %d", count, registry.MaxFollowerCount)
	}
	followers := make([]registry.Follower, count)
	for i := range followers {
		entry := wire.NewReader(reader.Bytes())
		if entry.Len() > maxEntrySize {
			return nil, fmt.Errorf("a follower takes %d bytes, over the limit of %d", entry.Len(), maxEntrySize)
		} else if codeFollower(&codec{input: entry}, &followers[i], encodedAt); entry.Err() != nil {
			return nil, entry.Err()
		}
	}
	return followers, reader.Finish()
}
