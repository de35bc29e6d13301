package service

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// rendererGroup is equal for renderers that join exactly the same waits. A wait passes only if each of them has its
// index and no failure, so one entry with their lowest index and any of their failures decides it as they all would.
type rendererGroup struct {
	owner, prefix, site string
	// single is set for a record that stands by itself.
	single *rendererRecord
}

func (r *rendererRecord) getGroup() rendererGroup {
	if !r.isRepeated() {
		return rendererGroup{single: r}
	}
	return rendererGroup{owner: r.owner, prefix: string(r.Prefix), site: r.Site}
}

func listFirstOfEachGroup(records []*rendererRecord) (firstRecords []*rendererRecord) {
	isListed := map[rendererGroup]bool{}
	for _, record := range records {
		if group := record.getGroup(); !isListed[group] {
			isListed[group], firstRecords = true, append(firstRecords, record)
		}
	}
	return firstRecords
}

// describeRenderers returns the entries of a status in the order of their outputs: one for each record, or for each
// group if the records exceed maxRendererCount.
func describeRenderers(records []*rendererRecord, now time.Time) (renderers []apitypes.Renderer) {
	positions := map[rendererGroup]int{}
	for _, record := range records {
		renderer := record.buildRenderer(now)
		if len(records) > maxRendererCount {
			group := record.getGroup()
			if position, isListed := positions[group]; isListed {
				renderers[position] = mergeRenderers(renderers[position], renderer)
				continue
			}
			positions[group] = len(renderers)
		}
		renderers = append(renderers, renderer)
	}
	slices.SortStableFunc(renderers, func(a, b apitypes.Renderer) int { return cmp.Compare(a.Output, b.Output) })
	return renderers
}

// encodeGroupMembers returns the registry.Follower.EncodedFiles that goes with describeRenderers.
func encodeGroupMembers(records []*rendererRecord) []byte {
	if len(records) <= maxRendererCount {
		return nil
	}
	files := make([]registry.RenderedFile, 0, len(records))
	for _, r := range records {
		if !r.Once {
			files = append(files, registry.RenderedFile{
				Output: r.Output, Prefix: r.Prefix, Site: r.Site, EphemeralMs: r.Ephemeral.Milliseconds(),
				Owner: r.owner,
			})
		}
	}
	return registry.EncodeFiles(files)
}

// mergeRenderers names the one that fails, or else the one that is further behind, or else first.
func mergeRenderers(first, second apitypes.Renderer) apitypes.Renderer {
	merged := first
	if first.Failure == "" && (second.Failure != "" || second.Index < first.Index) {
		merged = second
	}
	merged.Index, merged.IsProbed = min(first.Index, second.Index), first.IsProbed && second.IsProbed
	merged.ReadbackAge = max(first.ReadbackAge, second.ReadbackAge)
	if merged.Ephemeral = 0; first.Ephemeral != 0 && second.Ephemeral != 0 { // The entry must outlast both.
		merged.Ephemeral = max(first.Ephemeral, second.Ephemeral)
	}
	return merged
}

func (r *rendererRecord) buildRenderer(now time.Time) apitypes.Renderer {
	renderer := apitypes.Renderer{
		Output: r.Output, Prefix: r.Prefix, Index: r.Index, Failure: r.Failure,
		Once: r.Once, IsProbed: r.IsProbed, Site: r.Site, Ephemeral: r.Ephemeral,
	}
	if r.ReadbackAge != 0 {
		renderer.ReadbackAge = r.ReadbackAge + max(now.Sub(r.receivedAt), 0)
	}
	if r.isRepeated() && now.Sub(r.receivedAt) > rendererSilence {
		renderer.Failure = apitypes.RenderSilent
	}
	if renderer.Failure != "" {
		renderer.FailingForMs = now.Sub(r.failingSince).Milliseconds()
	}
	return renderer
}
