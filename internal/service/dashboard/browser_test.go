package dashboard

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
)

var screenshotDirectory = flag.String("screenshots", "", "write a screenshot of each page at each width to `DIR`")

const (
	browserTimeout           = 3 * time.Minute
	phoneWidth, desktopWidth = 390, 1440
	viewportHeight           = 900
)

// browser is one tab of a headless Chromium, which can resolve no host name.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WSURLReadTimeout(browserTimeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium does not start as root without it
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	ctx, closeAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() {
		closeTab()
		closeAllocator()
		cancelTimeout()
	})
	return &browser{t: t, ctx: ctx}
}

func serveSource(t *testing.T, source Source) (url string) {
	t.Helper()
	server := httptest.NewServer(NewHandler(source))
	t.Cleanup(server.Close)
	return server.URL + "/"
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, steps...))
}

func (b *browser) evaluateText(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return text
}

// waitForText returns once the visible text of the page matches pattern.
func (b *browser) waitForText(pattern string) {
	b.t.Helper()
	e2e.WaitUntil(b.t, "the page matches "+pattern, func() bool {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText")) // fails during a navigation
		return err == nil && regexp.MustCompile(pattern).MatchString(text)
	})
}

func TestBrowserFollowsTrackerThroughOutages(t *testing.T) {
	tab := startBrowser(t)
	fleet := e2e.StartFleet(t, 1)
	tracker := fleet.Trackers[0]
	url := regexp.MustCompile(`http://\S+`).FindString(fleet.MustRun("status").Stdout)
	tab.runSteps(chromedp.Navigate(url))
	tab.evaluateText(`window.isSameDocument = true`)
	fleet.MustRun("publish", e2e.WriteRelease(t, 1, 1000), "--name", "v1", "--wait")
	const live = `^rackswarm(?s:.*)Active v1`
	tab.waitForText(live)

	tracker.SendSignal(syscall.SIGSTOP)
	tab.waitForText(`^Tracker unreachable since .* UTC: it does not respond. The data below is old(?s:.*)Active v1`)
	tracker.SendSignal(syscall.SIGCONT)
	tab.waitForText(live)

	tracker.Kill()
	tab.waitForText(`^Tracker unreachable since .* UTC: the connection failed(?s:.*)Active v1`)
	tracker.Start()
	tab.waitForText(live)
	require.Equal(t, "true", tab.evaluateText(`window.isSameDocument`))
}

func TestBrowserKeepsSelectionFocusAndInputAcrossUpdates(t *testing.T) {
	tab := startBrowser(t)
	// The servers change their order among the stragglers as they progress.
	buildSnapshot := func(firstBytes, secondBytes int64) *fleetstatus.Snapshot {
		return fixture.NewSnapshot(record.Channel{Active: v2},
			fixture.NewServer("first", fixture.WithStall(v2, firstBytes, "disk is slow")), fixture.NewServer("second", fixture.WithStall(v2, secondBytes, "no peer")))
	}
	source := newMockSource(buildSnapshot(100_000, 200_000))
	url := serveSource(t, source)
	tab.runSteps(chromedp.Navigate(url), chromedp.KeyEvent(kb.Tab+kb.Tab))
	require.Equal(t, "Servers", tab.evaluateText(`document.activeElement.textContent`))
	source.setSnapshot(buildSnapshot(100_000, 300_000))
	tab.waitForText(`Verified\s+20%`)
	require.Equal(t, "Servers", tab.evaluateText(`document.activeElement.textContent`))

	tab.evaluateText(`getSelection().selectAllChildren(document.querySelector('tr[data-key$="no peer"]'))`)
	selected := tab.evaluateText(`String(getSelection()).trim()`)
	require.Contains(t, selected, "30%")
	source.setSnapshot(buildSnapshot(600_000, 400_000))
	tab.waitForText(`Verified\s+50%(?s:.*)second(?s:.*)first.*60%`)
	require.Equal(t, selected, tab.evaluateText(`String(getSelection()).trim()`))
	tab.evaluateText(`getSelection().removeAllRanges()`)
	tab.waitForText(`second.*40%`)

	tab.runSteps(chromedp.Navigate(url+"servers"), chromedp.SendKeys(chromedp.CSS("[name=search]"), "sec"))
	source.setSnapshot(buildSnapshot(700_000, 400_000))
	tab.waitForText(`first.*70%`)
	tab.runSteps(chromedp.KeyEvent(kb.Enter))
	tab.waitForText(`Servers 1 of 2`)
}

func TestBrowserShowsUsersTextAsText(t *testing.T) {
	const markup = `"><img id=unescaped src=x>`
	tab := startBrowser(t)
	release := fixture.NewRelease(markup, 1)
	server := fixture.NewServer(markup+"/"+markup+"/"+markup, fixture.WithChannel(markup), fixture.WithActive(release, markup), fixture.WithStall(v2, 1, markup))
	snapshot := fixture.NewSnapshot(record.Channel{}, server)
	snapshot.State.Channels = map[string]record.Channel{markup: {Active: release}}
	source := newMockSource(snapshot)
	url := serveSource(t, source)
	for _, path := range []string{"", "servers?search=" + markup, "rollouts", fmt.Sprint("report?id=", source.now.UnixMilli())} {
		tab.runSteps(chromedp.Navigate(url + path))
		require.Contains(t, tab.evaluateText(`document.querySelector("main").innerText`), markup, path)
		require.Equal(t, "null", tab.evaluateText(`document.getElementById("unescaped")`), path)
	}
}

// listLayoutFaults finds a page or table that is wider than the screen, and words that
// are broken across lines although they would fit on one.
const listLayoutFaults = `(() => {
	const faults = document.documentElement.scrollWidth > document.documentElement.clientWidth ? ["the page is too wide"] : [];
	for (const table of document.querySelectorAll(".scroll")) {
		if (table.scrollWidth > table.clientWidth) faults.push("a table is too wide");
	}
	const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
	while (texts.nextNode()) {
		const node = texts.currentNode;
		for (const word of node.data.matchAll(/\S+/g)) {
			const range = new Range();
			range.setStart(node, word.index);
			range.setEnd(node, word.index + word[0].length);
			if (word[0].length <= 25 && new Set(Array.from(range.getClientRects(), (box) => box.top)).size > 1) faults.push(word[0]);
		}
	}
	return faults;
})()`

func TestBrowserFitsThousandServersAtEachWidth(t *testing.T) {
	tab := startBrowser(t)
	for label, releaseName := range map[string]string{"short": "whisper-2030.02", "long": "whisper-large-v3-" + strings.Repeat("finetuned_", 9)} {
		source := newLargeSource(releaseName)
		url := serveSource(t, source)
		for _, width := range []int64{phoneWidth, desktopWidth} {
			tab.runSteps(chromedp.EmulateViewport(width, viewportHeight), chromedp.Navigate(url))
			reportURL := tab.evaluateText(`document.querySelector('a[href^="report"]').href`)
			for name, pageURL := range map[string]string{"overview": url, "servers": url + "servers", "rollouts": url + "rollouts", "report": reportURL} {
				tab.runSteps(chromedp.Navigate(pageURL))
				require.Empty(t, tab.evaluateText(listLayoutFaults), "%s at %d px", name, width)
				tab.saveScreenshot(fmt.Sprintf("%s-%s-%d.png", name, label, width))
			}
		}
	}
}

func (b *browser) saveScreenshot(fileName string) {
	b.t.Helper()
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fileName), image, 0o600))
	}
}
