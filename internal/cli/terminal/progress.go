package terminal

import (
	"io"
	"time"

	"github.com/schollz/progressbar/v3"
)

const redrawInterval = 100 * time.Millisecond

// Progress is a progress bar. It draws only on a terminal, and never fails.
type Progress struct {
	// bar is nil unless the output is a terminal.
	bar *progressbar.ProgressBar
}

// StartSpinner shows that work of unknown length is under way.
func StartSpinner(output io.Writer, description string) *Progress {
	return startProgress(output, description, 0)
}

// StartByteProgress shows a transfer of byteCount bytes, or of an unknown size
// if byteCount is 0.
func StartByteProgress(output io.Writer, description string, byteCount int64) *Progress {
	if byteCount > 0 {
		byteCount++ // A full bar disappears, but the commit follows the last byte.
	}
	return startProgress(output, description, byteCount, progressbar.OptionShowBytes(true),
		progressbar.OptionShowCount())
}

// StartCountProgress shows how many of total things are done.
func StartCountProgress(output io.Writer, description string, total int) *Progress {
	return startProgress(output, description, int64(total), progressbar.OptionShowCount(),
		progressbar.OptionSetPredictTime(false))
}

func startProgress(output io.Writer, description string, total int64, options ...progressbar.Option) *Progress {
	if !IsTerminal(output) {
		return &Progress{}
	}
	if total == 0 {
		total = -1
	}
	options = append(options, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionSetWidth(20), progressbar.OptionThrottle(redrawInterval), progressbar.OptionClearOnFinish())
	return &Progress{bar: progressbar.NewOptions64(total, options...)}
}

// Add advances the bar by amount.
func (p *Progress) Add(amount int) {
	if p.bar != nil {
		_ = p.bar.Add(amount)
	}
}

// SetDescription replaces the text before the bar.
func (p *Progress) SetDescription(description string) {
	if p.bar != nil {
		p.bar.Describe(description)
	}
}

// Write advances the bar by len(data).
func (p *Progress) Write(data []byte) (int, error) {
	p.Add(len(data))
	return len(data), nil
}

// Stop erases the bar. It may be called more than once.
func (p *Progress) Stop() {
	if p.bar != nil {
		_ = p.bar.Finish()
		p.bar = nil
	}
}
