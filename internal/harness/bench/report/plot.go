package report

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"math"
	"time"
)

// The plot's size and the edges of its data area, in pixels.
const (
	plotWidth, plotHeight = 960, 420
	plotLeft, plotRight   = 70.0, 940.0
	plotTop, plotBottom   = 60.0, 380.0
)

// plot maps time since the start to x, and latency to a logarithmic y.
type plot struct {
	*bufio.Writer
	start, end time.Duration
	// ticks ascend from the bottom of the data area to its top.
	ticks []time.Duration
}

func (p *plot) getX(at time.Duration) float64 {
	return plotLeft + (plotRight-plotLeft)*float64(at-p.start)/float64(p.end-p.start)
}

func (p *plot) getY(latency time.Duration) float64 {
	low, high := p.ticks[0], p.ticks[len(p.ticks)-1]
	fraction := math.Log(float64(min(max(latency, low), high))/float64(low)) / math.Log(float64(high)/float64(low))
	return plotBottom - (plotBottom-plotTop)*fraction
}

func (p *plot) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(p, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(text))
}

func (p *plot) drawLine(x1, y1, x2, y2 float64, color string) {
	fmt.Fprintf(p, "<line x1=\"%.1f\" y1=\"%.1f\" x2=\"%.1f\" y2=\"%.1f\" stroke=\"%s\"/>\n", x1, y1, x2, y2, color)
}

// WritePlot writes an SVG of each second's publish-to-fleet latency. An infinite
// latency is drawn at the top edge.
func (r *Report) WritePlot(output io.Writer) error {
	p := &plot{Writer: bufio.NewWriter(output), start: r.StartupTime, end: r.plan.End(), ticks: chooseTicks(r.timeline)}
	fmt.Fprintf(p,
		`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+
			`<rect width="100%%" height="100%%" fill="white"/>`+"\n", plotWidth, plotHeight)
	p.drawText(plotLeft, 22, `font-size="15"`,
		fmt.Sprintf("Publish-to-fleet latency in each second: %s, %s profile, %d replicas, %d keys",
			r.System, r.Profile, r.ReplicaCount, r.Dataset.KeyCount))
	r.drawAxes(p)
	for i, series := range []struct {
		name, color string
		get         func(Distribution) Milliseconds
	}{
		{"max", "#999999", func(d Distribution) Milliseconds { return d.Max }},
		{"p99", "#d55e00", func(d Distribution) Milliseconds { return d.P99 }},
		{"p50", "#0072b2", func(d Distribution) Milliseconds { return d.P50 }},
	} {
		p.drawText(plotRight-40*float64(i), 22, `text-anchor="end" font-weight="bold" fill="`+series.color+`"`,
			series.name)
		fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.3" points="`, series.color)
		for second, distribution := range r.timeline {
			if distribution.Count > 0 {
				fmt.Fprintf(p, "%.1f,%.1f ", p.getX(time.Duration(second)*time.Second),
					p.getY(time.Duration(series.get(distribution))))
			}
		}
		fmt.Fprintln(p, `"/>`)
	}
	fmt.Fprintln(p, "</svg>")
	return p.Flush()
}

func (r *Report) drawAxes(p *plot) {
	for _, tick := range p.ticks {
		p.drawLine(plotLeft, p.getY(tick), plotRight, p.getY(tick), "#e4e4e4")
		p.drawText(plotLeft-8, p.getY(tick)+4, `text-anchor="end"`, tick.String())
	}
	const lineHeight, maxTimeLabels = 12, 12
	for _, window := range r.plan.Windows[1:] {
		x := p.getX(window.Start)
		p.drawLine(x, plotTop, x, plotBottom, "#bbbbbb")
		if window.End() == p.end || p.getX(window.End())-x >= lineHeight {
			p.drawText(0, 0, fmt.Sprintf(`transform="translate(%.1f %.1f) rotate(90)"`, x+3, plotTop-24), window.Name)
		}
	}
	step := 15 * time.Second
	for p.end-p.start > maxTimeLabels*step {
		step *= 2
	}
	for at := p.start.Truncate(step) + step; at <= p.end; at += step {
		p.drawText(p.getX(at), plotBottom+18, `text-anchor="middle"`, at.String())
	}
}

// chooseTicks returns the 1-2-5 steps that enclose the finite latencies.
func chooseTicks(timeline []Distribution) (ticks []time.Duration) {
	low, high := 100*time.Millisecond, 500*time.Millisecond
	for _, second := range timeline {
		if second.Count > 0 && time.Duration(second.Max) != never {
			low, high = min(low, time.Duration(second.P50)), max(high, time.Duration(second.Max))
		}
	}
	for decade := time.Millisecond; decade < time.Hour; decade *= 10 {
		for _, tick := range []time.Duration{decade, 2 * decade, 5 * decade} {
			if tick <= low {
				ticks = ticks[:0]
			}
			ticks = append(ticks, tick)
			if tick >= high {
				return ticks
			}
		}
	}
	return ticks
}
