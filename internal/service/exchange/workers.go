package exchange

// startJob runs job on an idle worker, or on a new one. A new goroutine for each piece would grow
// its stack each time. The callers' memory limits bound the number of jobs, and so that of the workers.
func (e *Exchange) startJob(job func()) {
	select {
	case e.jobs <- job:
	default:
		e.goroutines.Go(func() { e.runWorker(job) })
	}
}

func (e *Exchange) runWorker(job func()) {
	for {
		job()
		select {
		case job = <-e.jobs:
		case <-e.lifetime.Done():
			return
		}
	}
}
