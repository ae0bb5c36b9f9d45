package trackerload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

func (r *run) printFigure(name string, value float64, unit string) {
	fmt.Fprintf(r.Output, "%-52s %9.2f %s\n", name, value, unit)
}

// measureTime prints the duration of step.
func (r *run) measureTime(ctx context.Context, name string, step func(context.Context) error) error {
	startedAt := time.Now()
	if err := step(ctx); err != nil {
		r.printFigure(name, time.Since(startedAt).Seconds(), "s, FAILED")
		return fmt.Errorf("%s: %w", name, err)
	}
	r.printFigure(name, time.Since(startedAt).Seconds(), "s")
	return nil
}

// measureCPU returns a function that prints the mean CPU usage of the busiest tracker since this call.
func (r *run) measureCPU(phaseName string) (printUsage func()) {
	startedAt, before, workerSeconds := time.Now(), make([]float64, len(r.trackers)), r.workers.readCPUSeconds()
	for index, tracker := range r.trackers {
		before[index] = tracker.readUsage().cpuSeconds
	}
	return func() {
		cpuSeconds := make([]float64, len(r.trackers))
		for index, tracker := range r.trackers {
			cpuSeconds[index] = tracker.readUsage().cpuSeconds - before[index]
		}
		elapsedSeconds := time.Since(startedAt).Seconds()
		r.printFigure(phaseName+": CPU of the busiest tracker", slices.Max(cpuSeconds)/elapsedSeconds,
			fmt.Sprintf("cores (CPU seconds in %.1f s: trackers %.1f, agents %.1f)", elapsedSeconds, cpuSeconds, r.workers.readCPUSeconds()-workerSeconds))
	}
}

// measureReads times `status`, the dashboard and /metrics, and saves their outputs.
func (r *run) measureReads(ctx context.Context, phaseName string) error {
	measureRead := func(name, fileName string, read func() ([]byte, error)) error {
		return r.measureTime(ctx, phaseName+": "+name, func(context.Context) error {
			output, err := read()
			return errors.Join(err, os.WriteFile(filepath.Join(r.Directory, phaseName+"-"+fileName), output, 0o600))
		})
	}
	return errors.Join(
		measureRead("status", "status.txt", func() ([]byte, error) { return r.runCommand(ctx, "status") }),
		measureRead("dashboard", "dashboard.html", func() ([]byte, error) { return fetchPage(ctx, r.trackers[0].dashboardAddress, "/") }),
		measureRead("/metrics", "metrics.txt", func() ([]byte, error) { return fetchPage(ctx, r.trackers[0].metricsAddress, "/metrics") }))
}

func fetchPage(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d, expected 200", path, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}
