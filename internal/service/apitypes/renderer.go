package apitypes

import (
	"fmt"
	"time"
)

// RendererReportInterval is how often a running renderer repeats its report.
const RendererReportInterval = time.Second

// HeaderFileID carries RendererReport.FileID, also in the request that ends a registration.
const HeaderFileID = "Epilog-File-Id"

// HeaderProbed carries RendererReport.IsProbed, as "true". A node that does not know it ignores it.
const HeaderProbed = "Epilog-Probed"

// HeaderEphemeral carries RendererReport.Ephemeral, as in "1m0s". A node that does not know it keeps the registration.
const HeaderEphemeral = "Epilog-Ephemeral"

// HeaderReadbackAge carries RendererReport.ReadbackAge, and WaitQuery.MaxReadbackAge. A node that does not know it
// ignores it.
const HeaderReadbackAge = "Epilog-Readback-Age"

// minRendererEphemeral spans several reports, so that a late one does not let a wait pass without the file.
const minRendererEphemeral = 3 * RendererReportInterval

// ValidateRendererEphemeral checks a RendererReport.Ephemeral that is set.
func ValidateRendererEphemeral(timeout time.Duration) error {
	if timeout < minRendererEphemeral {
		return fmt.Errorf("ephemeral is %s, expected at least %s", timeout, minRendererEphemeral)
	}
	return nil
}

// ProxySeparator starts the optional part of a file ID that tells apart the proxies which load one file.
const ProxySeparator = "/"

// RenderFailure is the step at which a renderer fails. It replaces the error's text,
// which can hold keys and values, while a node's status must not.
type RenderFailure string

// The failures. A node itself sets RenderSilent and RenderLimit.
const (
	RenderRead    RenderFailure = "read"
	RenderEmpty   RenderFailure = "empty"
	RenderFormat  RenderFailure = "format"
	RenderCheck   RenderFailure = "check"
	RenderInstall RenderFailure = "install"
	RenderReload  RenderFailure = "reload"
	RenderProbe   RenderFailure = "probe"
	RenderSilent  RenderFailure = "silent"
	RenderLimit   RenderFailure = "limit"
)

var renderFailureDescriptions = map[RenderFailure]string{
	RenderRead:    "it cannot read the prefix",
	RenderEmpty:   "the prefix has never had keys",
	RenderFormat:  "the keys cannot be written in its format",
	RenderCheck:   "its check command rejects the file",
	RenderInstall: "it cannot replace the file",
	RenderReload:  "its reload command fails",
	RenderProbe:   "the proxy does not confirm that it serves the file, or render cannot ask it",
	RenderSilent:  "it has stopped or its token is refused; if it is gone for good, run `epilog site forget-render`",
	RenderLimit:   "the node has more renderers than it can track; stop some, and run `epilog site forget-render`",
}

// IsValid reports whether f is empty or one of the failures.
func (f RenderFailure) IsValid() bool { return f == "" || renderFailureDescriptions[f] != "" }

// RendererReport is the body of PUT /v1/renderers.
type RendererReport struct {
	// Site is the site whose state was rendered, if that is known. It travels as HeaderSite.
	Site string `json:"-"`
	// Output names the file, as host:path.
	Output string `json:"output"`
	// FileID, which is optional, tells apart the files with one Output.
	FileID string `json:"-"`
	Prefix []byte `json:"prefix_base64"`
	// Index is the newest index at which the prefix is as in the last attempt, and
	// Failure is set if that attempt failed.
	Index   uint64        `json:"index"`
	Failure RenderFailure `json:"failure,omitempty"`
	// Once marks the report of a single run. It registers only a Failure, until a later run succeeds.
	Once bool `json:"once,omitzero"`
	// IsProbed says that an Index without a Failure rests on the proxy's own answer, and not only on the file.
	IsProbed bool `json:"-"`
	// Ephemeral, unless it is 0, ends the registration once no report has arrived for that long.
	Ephemeral time.Duration `json:"-"`
	// ReadbackAge is set by a renderer that compares the proxy's running rules with its own only at times. The last
	// comparison that found them equal began that long ago.
	ReadbackAge time.Duration `json:"-"`
}

// Renderer is a node's record of the last RendererReport of one file.
type Renderer struct {
	Output string `json:"output"`
	// Prefix is known only to nodes, because a status holds no keys.
	Prefix       []byte        `json:"-"`
	Index        uint64        `json:"index"`
	Failure      RenderFailure `json:"failure,omitempty"`
	FailingForMs int64         `json:"failing_for_ms,omitzero"`
	Once         bool          `json:"once,omitzero"`
	IsProbed     bool          `json:"probed,omitzero"`
	// Site is set if the renderer's token names another site than the node's. The file has the state of that site.
	Site string `json:"site,omitempty"`
	// Ephemeral is RendererReport.Ephemeral. Nodes pass it on for the successor of a follower.
	Ephemeral time.Duration `json:"-"`
	// ReadbackAge is RendererReport.ReadbackAge at the time of the status.
	ReadbackAge time.Duration `json:"-"`
}

// DescribeFailure returns the alarm of a renderer that has a Failure.
func (r *Renderer) DescribeFailure() string {
	duration := (time.Duration(r.FailingForMs) * time.Millisecond).Round(time.Second)
	return fmt.Sprintf("render of %s has failed for %s: %s", r.Output, duration, renderFailureDescriptions[r.Failure])
}
